package journal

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
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Confirmation records that the registry log has held an update.
type Confirmation struct {
	LogSize uint64
	head    string // in hexadecimal
	Hash    UpdateHash
}

func NewConfirmation(checkpoint registry.Checkpoint, hash UpdateHash) Confirmation {
	return Confirmation{LogSize: checkpoint.Size, head: hex.EncodeToString(checkpoint.Head[:]), Hash: hash}
}

// UnknownLogSize is that of a lost marker for an update which had no confirmation.
const UnknownLogSize = math.MaxUint64

func (c Confirmation) IsInLog(state *registry.State) bool {
	return c.LogSize <= state.Size() && c == NewConfirmation(state.CheckpointAt(c.LogSize), c.Hash)
}

// Index is what the names of the journal's files say.
type Index struct {
	*Journal
	UpdateNames               map[UpdateHash]string
	Confirmed, Lost, Replayed map[Confirmation]bool
	// proofFiles has the restore ID in each name.
	proofFiles map[string]uint64
	// ReportedFiles has the names of the other files with proofs.
	ReportedFiles []string
	Resolved      map[UpdateHash]bool
}

// ReadIndex opens no file, so its cost does not depend on the updates' sizes.
func (j *Journal) ReadIndex() (*Index, error) {
	files, err := j.ListFiles()
	index := &Index{
		Journal: j, UpdateNames: map[UpdateHash]string{}, Resolved: map[UpdateHash]bool{}, proofFiles: map[string]uint64{},
		Confirmed: map[Confirmation]bool{}, Lost: map[Confirmation]bool{}, Replayed: map[Confirmation]bool{},
	}
	for _, file := range files {
		suffix := filepath.Ext(file.Name())
		fields := strings.Split(strings.TrimSuffix(file.Name(), suffix), "-")
		if restoreID, err := strconv.ParseUint(fields[0], 10, 64); err == nil && suffix == proofsSuffix {
			index.proofFiles[file.Name()] = restoreID
		}
		if suffix == reportedSuffix && !strings.HasPrefix(file.Name(), ".") {
			index.ReportedFiles = append(index.ReportedFiles, file.Name())
		}
		logSize, parseErr := strconv.ParseUint(fields[0], 10, 64)
		if parseErr != nil || len(fields) != 3 {
			continue
		}
		switch marker := (Confirmation{LogSize: logSize, head: fields[1], Hash: UpdateHash(fields[2])}); suffix {
		case UpdateSuffix:
			index.UpdateNames[marker.Hash] = file.Name()
		case confirmedSuffix:
			index.Confirmed[marker] = true
		case lostSuffix:
			index.Lost[marker] = true
		case ReplayedSuffix:
			index.Replayed[marker] = true
		case ResolvedSuffix:
			index.Resolved[marker.Hash] = true
		}
	}
	return index, err
}

func (j *Index) getMarkerPath(c Confirmation, suffix string) string {
	return filepath.Join(j.Directory, fmt.Sprintf("%012d-%s-%s%s", c.LogSize, c.head, c.Hash, suffix))
}

// AddConfirmation does not sync the directory. restoreID is the highest in the log that holds the update.
func (j *Index) AddConfirmation(marker Confirmation, restoreID uint64, isApplied bool) error {
	if j.Confirmed[marker] {
		return nil
	}
	j.Confirmed[marker] = true
	content := fmt.Appendf(nil, confirmationFormat, restoreID)
	if isApplied {
		content = append(content, appliedLine...)
	}
	return atomicfile.Write(j.getMarkerPath(marker, confirmedSuffix), content, 0o600)
}

// WasApplied reports whether a confirmation shows that the update was valid in some log.
func (j *Index) WasApplied(hash UpdateHash) bool {
	for marker := range j.Confirmed {
		if marker.Hash != hash {
			continue
		}
		if content, err := os.ReadFile(j.getMarkerPath(marker, confirmedSuffix)); err == nil && strings.HasSuffix(string(content), appliedLine) {
			return true
		}
	}
	return false
}

// ReadRestoreID finds no ID in a file that an earlier release left empty.
func (j *Index) ReadRestoreID(marker Confirmation) (id uint64, isKnown bool) {
	content, err := os.ReadFile(j.getMarkerPath(marker, confirmedSuffix))
	if err == nil {
		_, err = fmt.Sscanf(string(content), confirmationFormat, &id)
	}
	return id, err == nil
}

// AddMarkers durably adds markers to set, whose files have suffix.
func (j *Index) AddMarkers(set map[Confirmation]bool, suffix string, markers []Confirmation) error {
	if len(markers) == 0 {
		return nil
	}
	for _, marker := range markers {
		if err := fileowner.WriteFile(j.getMarkerPath(marker, suffix), nil, 0o600); err != nil {
			return err
		}
		set[marker] = true
	}
	return atomicfile.SyncDirectory(j.Directory)
}

func (j *Index) MarkLost(markers []Confirmation) error {
	return j.AddMarkers(j.Lost, lostSuffix, markers)
}

// SelectMarkers returns the elements of set that match, in log order.
func SelectMarkers(set map[Confirmation]bool, matches func(Confirmation) bool) []Confirmation {
	var markers []Confirmation
	for marker := range set {
		if matches(marker) {
			markers = append(markers, marker)
		}
	}
	slices.SortFunc(markers, func(a, b Confirmation) int {
		return cmp.Or(cmp.Compare(a.LogSize, b.LogSize), cmp.Compare(a.Hash, b.Hash))
	})
	return markers
}

// ListContradicted returns the confirmations that the log lacks, and that are not marked as lost.
func (j *Index) ListContradicted(state *registry.State) []Confirmation {
	return SelectMarkers(j.Confirmed, func(marker Confirmation) bool { return !j.Lost[marker] && !marker.IsInLog(state) })
}

func (j *Index) ListUnreplayed() []Confirmation {
	return SelectMarkers(j.Lost, func(marker Confirmation) bool { return !j.Replayed[marker] })
}

// FindLastCheckpoint returns that of the highest confirmation which is not lost, or else genesis.
func (j *Index) FindLastCheckpoint(genesis registry.Checkpoint) registry.Checkpoint {
	last := genesis
	for marker := range j.Confirmed {
		if marker.LogSize > last.Size && !j.Lost[marker] {
			head, _ := hex.DecodeString(marker.head) // A malformed head matches no log.
			last = registry.Checkpoint{Size: marker.LogSize}
			copy(last.Head[:], head)
		}
	}
	return last
}

// FindLastRestoreID returns the highest ID with which a confirmed update restores group, or 0.
func (j *Journal) FindLastRestoreID(group topology.GroupID) (id uint64, err error) {
	index, err := j.ReadIndex()
	if err != nil {
		return 0, err
	}
	for marker := range index.Confirmed {
		name := index.UpdateNames[marker.Hash]
		if name == "" || IsRoutineUpdateFile(filepath.Join(j.Directory, name)) {
			continue
		}
		_, update, err := j.ReadEntry(filepath.Join(j.Directory, name))
		if err != nil {
			return 0, err
		}
		for _, restore := range update.Restores {
			if restore.Group == group {
				id = max(id, restore.ID)
			}
		}
	}
	return id, nil
}

// ListMarkedPaths returns the files of the distinct updates that markers name.
func (j *Index) ListMarkedPaths(markers []Confirmation) ([]string, error) {
	var paths []string
	isListed := map[UpdateHash]bool{}
	for _, marker := range markers {
		name, found := j.UpdateNames[marker.Hash]
		if !found {
			return nil, fmt.Errorf("the journal lacks the update that %s names; take *-%s%s from a backup, or delete those markers "+
				"and never register that update's epochs again", j.getMarkerPath(marker, ".*"), marker.Hash, UpdateSuffix)
		}
		if !isListed[marker.Hash] {
			paths, isListed[marker.Hash] = append(paths, filepath.Join(j.Directory, name)), true
		}
	}
	return paths, nil
}

// CheckReplayed fails with ErrRolledBack if state lacks updates or proofs of the journal, as after a restore from another copy.
func (j *Index) CheckReplayed(state *registry.State) error {
	saved, err := j.ReadProofs()
	if err != nil {
		return err
	}
	markers := slices.DeleteFunc(slices.Concat(j.ListContradicted(state), j.ListUnreplayed()), func(marker Confirmation) bool { return j.Resolved[marker.Hash] })
	if proofs := ListNewProofs(state, saved.Proofs); len(markers)+len(proofs) > 0 {
		return fmt.Errorf("%w: %d updates and %d proofs of %s are not replayed yet", ErrRolledBack, len(markers), len(proofs), j.Directory)
	}
	return nil
}

func BuildConfirmation(state *registry.State, update registry.LoggedUpdate) Confirmation {
	return NewConfirmation(state.CheckpointAt(update.LogSize), FormatUpdateHash(update.Hash))
}

// ErrRolledBack reports a registry log that lacks an update which it once held.
var ErrRolledBack = errors.New("the mesh was rolled back")
