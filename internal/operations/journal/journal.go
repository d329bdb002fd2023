// Package journal is the directory admin/journal. It holds every update that may have
// reached the mesh, so that a restore can repeat those which a backup lacks.
//
//	LOGSIZE-PART-HASH.update     an authority-signed update
//	LOGSIZE-HEAD-HASH.confirmed  the log with that checkpoint ended with the update; see confirmationFormat
//	LOGSIZE-HEAD-HASH.lost       empty: a restore has abandoned that log, or has replayed the update without a confirmation
//	LOGSIZE-HEAD-HASH.replayed   empty: a later log has had the lost update's facts
//	LOGSIZE-PART-HASH.jsonl      the facts of a lost update that conflicts with the log
//	LOGSIZE-PART-HASH.resolved   from the operator, who has repeated those facts
//	RESTOREID-HASH.proofs        a registry entry with proofs that the log has held, and that log's highest restore ID
//	HASH.reported                a registry entry with proofs that a command has printed, which may have been pending
//	ID.order                     an orderRecord
//	ID.finished                  empty: a command has reported the result of that restore
//
// HASH identifies the update. In the first form, LOGSIZE is the size of the log
// before the update, so names sort in dependency order without a clock or a lock.
// No file is ever modified, renamed or deleted, so copying files merges two journals.
package journal

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// The suffixes of the files' names, and the content of a confirmation.
const (
	UpdateSuffix    = ".update"
	confirmedSuffix = ".confirmed"
	lostSuffix      = ".lost"
	ReplayedSuffix  = ".replayed"
	FactsSuffix     = ".jsonl"
	ResolvedSuffix  = ".resolved"
	proofsSuffix    = ".proofs"
	reportedSuffix  = ".reported"
	OrderSuffix     = ".order"
	FinishedSuffix  = ".finished"
	// confirmationFormat has the highest restore ID in the log that held the update.
	confirmationFormat = "v1 restore %d\n"
	// appliedLine follows it if the update was valid in that log. Earlier releases omit and ignore it.
	appliedLine = "applied\n"
)

// maxJournalReaders keeps the files that were read from outrunning the garbage collector.
const maxJournalReaders = 4

// UpdateHash is a registry.UpdateHash in hexadecimal.
type UpdateHash string

func FormatUpdateHash(hash registry.UpdateHash) UpdateHash {
	return UpdateHash(hex.EncodeToString(hash[:]))
}

func HashUpdate(signed authority.Signed) UpdateHash {
	return FormatUpdateHash(registry.HashUpdate(signed))
}

// Journal is one such directory, which need not exist yet.
type Journal struct {
	Directory string
	anchor    authority.Anchor
}

// New returns the journal in directory, whose updates must open with anchor.
func New(directory string, anchor authority.Anchor) *Journal {
	return &Journal{directory, anchor}
}

// Entry describes an authentic update file. It does not keep the update,
// because a year's updates do not fit in memory together.
type Entry struct {
	Path string
	Hash registry.UpdateHash
	// RestoreID is the highest in the update, or 0.
	RestoreID uint64
}

func (j *Journal) ListFiles() ([]os.DirEntry, error) {
	files, err := os.ReadDir(j.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return files, err
}

// AppendUpdate returns once signed is durable.
func (j *Journal) AppendUpdate(logSize uint64, partIndex int, signed authority.Signed) error {
	directory := j.Directory
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(directory, formatUpdateName(logSize, partIndex, signed)), signed)
}

func formatUpdateName(logSize uint64, partIndex int, signed authority.Signed) string {
	return fmt.Sprintf("%012d-%06d-%s%s", logSize, partIndex, HashUpdate(signed), UpdateSuffix)
}

// AppendIfMissing is AppendUpdate for an update that comes from a node. It
// ignores one that this mesh's authority did not sign, as the registry does.
func (j *Index) AppendIfMissing(logSize uint64, partIndex int, signed authority.Signed) error {
	if j.UpdateNames[HashUpdate(signed)] == "" && j.anchor.Open(signed, new(registry.Update)) == nil {
		if err := j.AppendUpdate(logSize, partIndex, signed); err != nil {
			return err
		}
		j.UpdateNames[HashUpdate(signed)] = formatUpdateName(logSize, partIndex, signed)
	}
	return nil
}

func (j *Journal) ListPaths(suffix string) ([]string, error) {
	files, err := j.ListFiles()
	var paths []string
	for _, file := range files {
		// A name that starts with a dot is a temporary file, or an archiver's metadata.
		if strings.HasSuffix(file.Name(), suffix) && !strings.HasPrefix(file.Name(), ".") {
			paths = append(paths, filepath.Join(j.Directory, file.Name()))
		}
	}
	return paths, err
}

// ReadEntries fails on a damaged entry, which may have registered an epoch.
func (j *Journal) ReadEntries() ([]Entry, error) {
	paths, err := j.ListPaths(UpdateSuffix)
	if err != nil {
		return nil, err
	}
	entries, entryErrors := make([]Entry, len(paths)), make([]error, len(paths))
	readerCount := min(len(paths), maxJournalReaders)
	parallel.ProcessEach(readerCount, func(reader int) {
		for index := reader; index < len(paths); index += readerCount {
			entries[index], entryErrors[index] = j.checkEntry(paths[index])
		}
	})
	return entries, cmp.Or(entryErrors...)
}

// checkEntry is ReadEntry without decoding a routine update, which is most of the cost.
func (j *Journal) checkEntry(path string) (Entry, error) {
	signed, err := os.ReadFile(path)
	if err == nil && bytes.HasSuffix(signed, []byte(registry.RoutineUpdateSuffix)) && j.anchor.IsAuthentic(signed, new(registry.Update)) {
		return Entry{Path: path, Hash: registry.HashUpdate(signed)}, nil
	}
	entry, _, err := j.ReadEntry(path)
	return entry, err
}

func (j *Journal) ReadEntry(path string) (Entry, *registry.Update, error) {
	signed, err := os.ReadFile(path)
	if err != nil {
		return Entry{}, nil, fmt.Errorf("read the authority's journal: %w", err)
	}
	entry, update := Entry{Path: path, Hash: registry.HashUpdate(signed)}, new(registry.Update)
	if err := j.anchor.Open(signed, update); err != nil {
		return Entry{}, nil, fmt.Errorf("journal entry %s is damaged or from another mesh; take it from a backup, or move it away "+
			"so that commands fetch it from the mesh if that still has it: %w", path, err)
	}
	for _, restore := range update.Restores {
		entry.RestoreID = max(entry.RestoreID, restore.ID)
	}
	return entry, update, nil
}

// ListRevocations returns the revoked names. Of a routine update it reads only the end.
func (j *Journal) ListRevocations() ([]string, error) {
	paths, err := j.ListPaths(UpdateSuffix)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, path := range slices.DeleteFunc(paths, IsRoutineUpdateFile) {
		_, update, err := j.ReadEntry(path)
		if err != nil {
			return nil, err
		}
		names = append(names, update.Revocations...)
	}
	return names, nil
}

// IsRoutineUpdateFile is false after an error, which a read of the whole file then reports.
func IsRoutineUpdateFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	if _, err := file.Seek(-int64(len(registry.RoutineUpdateSuffix)), io.SeekEnd); err != nil {
		return false
	}
	suffix, err := io.ReadAll(file)
	return err == nil && string(suffix) == registry.RoutineUpdateSuffix
}
