package journal

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// confirmation records that the registry log has held an update.
type confirmation struct {
	logSize uint64
	head    string // in hexadecimal
	hash    updateHash
}

func newConfirmation(checkpoint registry.Checkpoint, hash updateHash) confirmation {
	return confirmation{logSize: checkpoint.Size, head: hex.EncodeToString(checkpoint.Head[:]), hash: hash}
}

func (c confirmation) isInLog(state *registry.State) bool {
	return c.logSize <= state.Size() && c == newConfirmation(state.CheckpointAt(c.logSize), c.hash)
}

// Index is what the names of the journal's files say.
type Index struct {
	directory   string
	updateNames map[updateHash]string
	confirmed   map[confirmation]bool
	lost        []confirmation
}

func (x *Index) getMarkerPath(c confirmation, suffix string) string {
	return filepath.Join(x.directory, fmt.Sprintf("%012d-%s-%s%s", c.logSize, c.head, c.hash, suffix))
}

// listContradicted returns the confirmations that the log in state lacks.
func (x *Index) listContradicted(state *registry.State) []confirmation {
	return slices.DeleteFunc(slices.Collect(maps.Keys(x.confirmed)), func(marker confirmation) bool { return marker.isInLog(state) })
}

// findEntries returns the updates that markers name, each once, in the order in which the log held them.
func (x *Index) findEntries(markers []confirmation) ([]Entry, error) {
	var entries []Entry
	isListed := map[updateHash]bool{}
	for _, marker := range slices.SortedFunc(slices.Values(markers), func(a, b confirmation) int {
		return cmp.Or(cmp.Compare(a.logSize, b.logSize), cmp.Compare(x.updateNames[a.hash], x.updateNames[b.hash]))
	}) {
		name, found := x.updateNames[marker.hash]
		hash, err := hex.DecodeString(string(marker.hash))
		if !found || err != nil || len(hash) != len(registry.UpdateHash{}) {
			return nil, fmt.Errorf("the journal lacks the update that %s names; take *-%s%s from a backup, or delete that marker "+
				"and never register that update's epochs again", x.getMarkerPath(marker, ".*"), marker.hash, journalSuffix)
		}
		if !isListed[marker.hash] {
			entries = append(entries, Entry{Path: filepath.Join(x.directory, name), Hash: registry.UpdateHash(hash)})
		}
		isListed[marker.hash] = true
	}
	return entries, nil
}

// ReadIndex opens no file, so its cost does not depend on the updates' sizes.
func (j *Journal) ReadIndex() (*Index, error) {
	files, err := j.listJournalFiles()
	index := &Index{directory: j.directory, updateNames: map[updateHash]string{}, confirmed: map[confirmation]bool{}}
	for _, file := range files {
		suffix := filepath.Ext(file.Name())
		fields := strings.Split(strings.TrimSuffix(file.Name(), suffix), "-")
		logSize, parseErr := strconv.ParseUint(fields[0], 10, 64)
		if parseErr != nil || len(fields) != 3 {
			continue
		}
		switch marker := (confirmation{logSize: logSize, head: fields[1], hash: updateHash(fields[2])}); suffix {
		case journalSuffix:
			index.updateNames[marker.hash] = file.Name()
		case confirmedSuffix:
			index.confirmed[marker] = true
		case lostSuffix:
			index.lost = append(index.lost, marker)
		}
	}
	return index, err
}

func (x *Index) isUnresolved(marker confirmation) bool {
	return !Entry{Path: filepath.Join(x.directory, x.updateNames[marker.hash])}.IsResolved()
}

// HasUnresolvedLoss reports whether a lost update is neither replayed nor resolved by the operator.
func (x *Index) HasUnresolvedLoss() bool { return slices.ContainsFunc(x.lost, x.isUnresolved) }

// ListLostEntries returns the updates that are marked as lost.
func (x *Index) ListLostEntries() ([]Entry, error) { return x.findEntries(x.lost) }

// ListMissingEntries returns the updates that earlier has as lost, or as confirmed although state lacks them.
// The caller must read earlier before state, and the receiver after it.
func (x *Index) ListMissingEntries(earlier *Index, state *registry.State) ([]Entry, error) {
	return x.findEntries(slices.Concat(earlier.lost, earlier.listContradicted(state)))
}

// RemoveLostMarkers removes the markers of all lost updates but those of kept.
func (x *Index) RemoveLostMarkers(kept []Entry) error {
	for _, marker := range x.lost {
		if slices.ContainsFunc(kept, func(entry Entry) bool { return formatUpdateHash(entry.Hash) == marker.hash }) {
			continue
		}
		if err := os.Remove(x.getMarkerPath(marker, lostSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// GetConfirmedSize returns the size of the log at the last confirmation.
func (x *Index) GetConfirmedSize() (logSize uint64) {
	for marker := range x.confirmed {
		logSize = max(logSize, marker.logSize)
	}
	return logSize
}
