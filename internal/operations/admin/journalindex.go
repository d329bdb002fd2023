package admin

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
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

// unknownLogSize is that of a lost marker for an update which had no confirmation.
const unknownLogSize = math.MaxUint64

func (c confirmation) isInLog(state *registry.State) bool {
	return c.logSize <= state.Size() && c == newConfirmation(state.CheckpointAt(c.logSize), c.hash)
}

// journalIndex is what the names of the journal's files say.
type journalIndex struct {
	*Journal
	updateNames               map[updateHash]string
	confirmed, lost, replayed map[confirmation]bool
	// proofFiles has the restore ID in each name.
	proofFiles map[string]uint64
	// reportedFiles has the names of the other files with proofs.
	reportedFiles []string
	resolved      map[updateHash]bool
}

// readIndex opens no file, so its cost does not depend on the updates' sizes.
func (j *Journal) readIndex() (*journalIndex, error) {
	files, err := j.listFiles()
	index := &journalIndex{
		Journal: j, updateNames: map[updateHash]string{}, resolved: map[updateHash]bool{}, proofFiles: map[string]uint64{},
		confirmed: map[confirmation]bool{}, lost: map[confirmation]bool{}, replayed: map[confirmation]bool{},
	}
	for _, file := range files {
		suffix := filepath.Ext(file.Name())
		fields := strings.Split(strings.TrimSuffix(file.Name(), suffix), "-")
		if restoreID, err := strconv.ParseUint(fields[0], 10, 64); err == nil && suffix == proofsSuffix {
			index.proofFiles[file.Name()] = restoreID
		}
		if suffix == reportedSuffix && !strings.HasPrefix(file.Name(), ".") {
			index.reportedFiles = append(index.reportedFiles, file.Name())
		}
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
			index.lost[marker] = true
		case replayedSuffix:
			index.replayed[marker] = true
		case resolvedSuffix:
			index.resolved[marker.hash] = true
		}
	}
	return index, err
}

func (j *journalIndex) getMarkerPath(c confirmation, suffix string) string {
	return filepath.Join(j.directory, fmt.Sprintf("%012d-%s-%s%s", c.logSize, c.head, c.hash, suffix))
}

// addConfirmation does not sync the directory. restoreID is the highest in the log that holds the update.
func (j *journalIndex) addConfirmation(marker confirmation, restoreID uint64, isApplied bool) error {
	if j.confirmed[marker] {
		return nil
	}
	j.confirmed[marker] = true
	content := fmt.Appendf(nil, confirmationFormat, restoreID)
	if isApplied {
		content = append(content, appliedLine...)
	}
	return atomicfile.Write(j.getMarkerPath(marker, confirmedSuffix), content, 0o600)
}

// wasApplied reports whether a confirmation shows that the update was valid in some log.
func (j *journalIndex) wasApplied(hash updateHash) bool {
	for marker := range j.confirmed {
		if marker.hash != hash {
			continue
		}
		if content, err := os.ReadFile(j.getMarkerPath(marker, confirmedSuffix)); err == nil && strings.HasSuffix(string(content), appliedLine) {
			return true
		}
	}
	return false
}

// readRestoreID finds no ID in a file that an earlier release left empty.
func (j *journalIndex) readRestoreID(marker confirmation) (id uint64, isKnown bool) {
	content, err := os.ReadFile(j.getMarkerPath(marker, confirmedSuffix))
	if err == nil {
		_, err = fmt.Sscanf(string(content), confirmationFormat, &id)
	}
	return id, err == nil
}

// addMarkers durably adds markers to set, whose files have suffix.
func (j *journalIndex) addMarkers(set map[confirmation]bool, suffix string, markers []confirmation) error {
	if len(markers) == 0 {
		return nil
	}
	for _, marker := range markers {
		if err := fileowner.WriteFile(j.getMarkerPath(marker, suffix), nil, 0o600); err != nil {
			return err
		}
		set[marker] = true
	}
	return atomicfile.SyncDirectory(j.directory)
}

func (j *journalIndex) markLost(markers []confirmation) error {
	return j.addMarkers(j.lost, lostSuffix, markers)
}

// selectMarkers returns the elements of set that match, in log order.
func selectMarkers(set map[confirmation]bool, matches func(confirmation) bool) []confirmation {
	var markers []confirmation
	for marker := range set {
		if matches(marker) {
			markers = append(markers, marker)
		}
	}
	slices.SortFunc(markers, func(a, b confirmation) int {
		return cmp.Or(cmp.Compare(a.logSize, b.logSize), cmp.Compare(a.hash, b.hash))
	})
	return markers
}

// listContradicted returns the confirmations that the log lacks, and that are not marked as lost.
func (j *journalIndex) listContradicted(state *registry.State) []confirmation {
	return selectMarkers(j.confirmed, func(marker confirmation) bool { return !j.lost[marker] && !marker.isInLog(state) })
}

func (j *journalIndex) listUnreplayed() []confirmation {
	return selectMarkers(j.lost, func(marker confirmation) bool { return !j.replayed[marker] })
}

// findLastCheckpoint returns that of the highest confirmation which is not lost, or else genesis.
func (j *journalIndex) findLastCheckpoint(genesis registry.Checkpoint) registry.Checkpoint {
	last := genesis
	for marker := range j.confirmed {
		if marker.logSize > last.Size && !j.lost[marker] {
			head, _ := hex.DecodeString(marker.head) // A malformed head matches no log.
			last = registry.Checkpoint{Size: marker.logSize}
			copy(last.Head[:], head)
		}
	}
	return last
}

// listMarkedPaths returns the files of the distinct updates that markers name.
func (j *journalIndex) listMarkedPaths(markers []confirmation) ([]string, error) {
	var paths []string
	isListed := map[updateHash]bool{}
	for _, marker := range markers {
		name, found := j.updateNames[marker.hash]
		if !found {
			return nil, fmt.Errorf("the journal lacks the update that %s names; take *-%s%s from a backup, or delete those markers "+
				"and never register that update's epochs again", j.getMarkerPath(marker, ".*"), marker.hash, journalSuffix)
		}
		if !isListed[marker.hash] {
			paths, isListed[marker.hash] = append(paths, filepath.Join(j.directory, name)), true
		}
	}
	return paths, nil
}

// checkReplayed fails with ErrRolledBack if state lacks updates or proofs of the journal, as after a restore from another copy.
func (j *journalIndex) checkReplayed(state *registry.State) error {
	saved, err := j.readProofs()
	if err != nil {
		return err
	}
	markers := slices.DeleteFunc(slices.Concat(j.listContradicted(state), j.listUnreplayed()), func(marker confirmation) bool { return j.resolved[marker.hash] })
	if proofs := listNewProofs(state, saved.proofs); len(markers)+len(proofs) > 0 {
		return fmt.Errorf("%w: %d updates and %d proofs of %s are not replayed yet", ErrRolledBack, len(markers), len(proofs), j.directory)
	}
	return nil
}

func buildConfirmation(state *registry.State, update registry.LoggedUpdate) confirmation {
	return newConfirmation(state.CheckpointAt(update.LogSize), formatUpdateHash(update.Hash))
}

// ErrRolledBack reports a registry log that lacks an update which it once held.
var ErrRolledBack = errors.New("the mesh was rolled back")
