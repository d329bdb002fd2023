package admin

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

// The authority's journal, admin/journal, holds every update that may have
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
const (
	journalSuffix   = ".update"
	confirmedSuffix = ".confirmed"
	lostSuffix      = ".lost"
	replayedSuffix  = ".replayed"
	factsSuffix     = ".jsonl"
	resolvedSuffix  = ".resolved"
	proofsSuffix    = ".proofs"
	reportedSuffix  = ".reported"
	orderSuffix     = ".order"
	finishedSuffix  = ".finished"
	// confirmationFormat has the highest restore ID in the log that held the update.
	confirmationFormat = "v1 restore %d\n"
	// appliedLine follows it if the update was valid in that log. Earlier releases omit and ignore it.
	appliedLine = "applied\n"
)

// maxJournalReaders keeps the files that were read from outrunning the garbage collector.
const maxJournalReaders = 4

// updateHash is a registry.UpdateHash in hexadecimal.
type updateHash string

func formatUpdateHash(hash registry.UpdateHash) updateHash {
	return updateHash(hex.EncodeToString(hash[:]))
}

func hashUpdate(signed authority.Signed) updateHash {
	return formatUpdateHash(registry.HashUpdate(signed))
}

// Journal is one such directory, which need not exist yet.
type Journal struct {
	directory string
	anchor    authority.Anchor
}

// newJournal returns the journal in directory, whose updates must open with anchor.
func newJournal(directory string, anchor authority.Anchor) *Journal {
	return &Journal{directory, anchor}
}

// journalEntry describes an authentic update file. It does not keep the update,
// because a year's updates do not fit in memory together.
type journalEntry struct {
	path string
	hash registry.UpdateHash
	// restoreID is the highest in the update, or 0.
	restoreID uint64
}

func (j *Journal) listFiles() ([]os.DirEntry, error) {
	files, err := os.ReadDir(j.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return files, err
}

// appendUpdate returns once signed is durable.
func (j *Journal) appendUpdate(logSize uint64, partIndex int, signed authority.Signed) error {
	directory := j.directory
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(directory, formatUpdateName(logSize, partIndex, signed)), signed)
}

func formatUpdateName(logSize uint64, partIndex int, signed authority.Signed) string {
	return fmt.Sprintf("%012d-%06d-%s%s", logSize, partIndex, hashUpdate(signed), journalSuffix)
}

// appendIfMissing is appendUpdate for an update that comes from a node. It
// ignores one that this mesh's authority did not sign, as the registry does.
func (j *journalIndex) appendIfMissing(logSize uint64, partIndex int, signed authority.Signed) error {
	if j.updateNames[hashUpdate(signed)] == "" && j.anchor.Open(signed, new(registry.Update)) == nil {
		if err := j.appendUpdate(logSize, partIndex, signed); err != nil {
			return err
		}
		j.updateNames[hashUpdate(signed)] = formatUpdateName(logSize, partIndex, signed)
	}
	return nil
}

func (j *Journal) listPaths(suffix string) ([]string, error) {
	files, err := j.listFiles()
	var paths []string
	for _, file := range files {
		// A name that starts with a dot is a temporary file, or an archiver's metadata.
		if strings.HasSuffix(file.Name(), suffix) && !strings.HasPrefix(file.Name(), ".") {
			paths = append(paths, filepath.Join(j.directory, file.Name()))
		}
	}
	return paths, err
}

// readEntries fails on a damaged entry, which may have registered an epoch.
func (j *Journal) readEntries() ([]journalEntry, error) {
	paths, err := j.listPaths(journalSuffix)
	if err != nil {
		return nil, err
	}
	entries, entryErrors := make([]journalEntry, len(paths)), make([]error, len(paths))
	readerCount := min(len(paths), maxJournalReaders)
	parallel.ProcessEach(readerCount, func(reader int) {
		for index := reader; index < len(paths); index += readerCount {
			entries[index], entryErrors[index] = j.checkEntry(paths[index])
		}
	})
	return entries, cmp.Or(entryErrors...)
}

// checkEntry is readEntry without decoding a routine update, which is most of the cost.
func (j *Journal) checkEntry(path string) (journalEntry, error) {
	signed, err := os.ReadFile(path)
	if err == nil && bytes.HasSuffix(signed, []byte(registry.RoutineUpdateSuffix)) && j.anchor.IsAuthentic(signed, new(registry.Update)) {
		return journalEntry{path: path, hash: registry.HashUpdate(signed)}, nil
	}
	entry, _, err := j.readEntry(path)
	return entry, err
}

func (j *Journal) readEntry(path string) (journalEntry, *registry.Update, error) {
	signed, err := os.ReadFile(path)
	if err != nil {
		return journalEntry{}, nil, fmt.Errorf("read the authority's journal: %w", err)
	}
	entry, update := journalEntry{path: path, hash: registry.HashUpdate(signed)}, new(registry.Update)
	if err := j.anchor.Open(signed, update); err != nil {
		return journalEntry{}, nil, fmt.Errorf("journal entry %s is damaged or from another mesh; take it from a backup, or move it away "+
			"so that commands fetch it from the mesh if that still has it: %w", path, err)
	}
	for _, restore := range update.Restores {
		entry.restoreID = max(entry.restoreID, restore.ID)
	}
	return entry, update, nil
}

// listRevocations returns the revoked names. Of a routine update it reads only the end.
func (j *Journal) listRevocations() ([]string, error) {
	paths, err := j.listPaths(journalSuffix)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, path := range slices.DeleteFunc(paths, isRoutineUpdateFile) {
		_, update, err := j.readEntry(path)
		if err != nil {
			return nil, err
		}
		names = append(names, update.Revocations...)
	}
	return names, nil
}

// isRoutineUpdateFile is false after an error, which a read of the whole file then reports.
func isRoutineUpdateFile(path string) bool {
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
