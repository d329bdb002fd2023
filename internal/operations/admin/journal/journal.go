// Package journal owns the files in admin/journal. It contacts no node.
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

// The authority's journal, admin/journal, holds every update that may have
// reached the mesh, so that a restore can repeat those which a backup lacks.
//
//	LOGSIZE-PART-HASH.update     an authority-signed update
//	LOGSIZE-HEAD-HASH.confirmed  empty: the log with that checkpoint ended with the update
//	LOGSIZE-HEAD-HASH.lost       the same after a restore without that log, until the update is replayed
//	LOGSIZE-PART-HASH.jsonl      the facts of a lost update that cannot be replayed, for the operator
//	LOGSIZE-PART-HASH.resolved   empty, from the operator, who has repeated those facts
//	HASH-ATTEMPT.sent            empty: a command has sent the update, and has not confirmed it
//	HASH-ATTEMPT.rejected        empty: the update contradicted the log in that attempt
//
// HASH identifies the update. In the first form, LOGSIZE is the size of the log
// before the update, so names sort in dependency order without a clock or a lock.
// No file is ever modified, so copying files merges two journals.
const (
	journalSuffix   = ".update"
	confirmedSuffix = ".confirmed"
	lostSuffix      = ".lost"
	factsSuffix     = ".jsonl"
	resolvedSuffix  = ".resolved"
	sentSuffix      = ".sent"
	rejectedSuffix  = ".rejected"
)

// maxJournalReaders keeps the files that were read from outrunning the garbage collector.
const maxJournalReaders = 4

// Journal owns the files of one admin directory's journal. Several processes may use them at once.
type Journal struct {
	directory string
	anchor    authority.Anchor
}

// New returns the journal in adminDirectory, whose updates anchor must authenticate. It opens no file.
func New(adminDirectory string, anchor authority.Anchor) *Journal {
	return &Journal{directory: filepath.Join(adminDirectory, "journal"), anchor: anchor}
}

// updateHash is a registry.UpdateHash in hexadecimal.
type updateHash string

func formatUpdateHash(hash registry.UpdateHash) updateHash {
	return updateHash(hex.EncodeToString(hash[:]))
}

func hashUpdate(signed authority.Signed) updateHash {
	return formatUpdateHash(registry.HashUpdate(signed))
}

// Entry describes an authentic update file. It does not keep the update,
// because a year's updates do not fit in memory together.
type Entry struct {
	Path string
	Hash registry.UpdateHash
	// RestoreID is the highest in the update, or 0.
	RestoreID uint64
}

// MarkAmbiguous marks entries as lost from an unknown log. They sort after every confirmed update.
func (j *Journal) MarkAmbiguous(entries []Entry) error {
	const maxLogSize = 999_999_999_999
	index := Index{directory: j.directory}
	for _, entry := range entries {
		marker := confirmation{logSize: maxLogSize, head: "unknown", hash: formatUpdateHash(entry.Hash)}
		if err := atomicfile.WriteDurably(index.getMarkerPath(marker, lostSuffix), nil); err != nil {
			return err
		}
	}
	return nil
}

func (j *Journal) listJournalFiles() ([]os.DirEntry, error) {
	files, err := os.ReadDir(j.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return files, err
}

// appendJournal returns once signed is durable.
func (j *Journal) appendJournal(logSize uint64, partIndex int, signed authority.Signed) error {
	directory := j.directory
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%012d-%06d-%s%s", logSize, partIndex, hashUpdate(signed), journalSuffix)
	return atomicfile.WriteDurably(filepath.Join(directory, name), signed)
}

// appendIfMissing is appendJournal for an update that comes from a node. It
// ignores one that this mesh's authority did not sign, as the registry does.
func (j *Journal) appendIfMissing(index *Index, logSize uint64, partIndex int, signed authority.Signed) error {
	if index.updateNames[hashUpdate(signed)] == "" && j.anchor.Open(signed, new(registry.Update)) == nil {
		return j.appendJournal(logSize, partIndex, signed)
	}
	return nil
}

func (j *Journal) listUpdatePaths() ([]string, error) {
	files, err := j.listJournalFiles()
	var paths []string
	for _, file := range files {
		// A name that starts with a dot is a temporary file, or an archiver's metadata.
		if strings.HasSuffix(file.Name(), journalSuffix) && !strings.HasPrefix(file.Name(), ".") {
			paths = append(paths, filepath.Join(j.directory, file.Name()))
		}
	}
	return paths, err
}

// AppendIfCurrent is appendIfMissing for an update that no registry state vouches for. One of an
// earlier generation may be from a stolen key, and a restore would sign it with the current one.
func (j *Journal) AppendIfCurrent(index *Index, chain authority.Chain, logSize uint64, partIndex int, signed authority.Signed) (isIgnored bool, err error) {
	isCurrent := authority.GetChain(signed).CheckExtends(chain) == nil
	if !isCurrent {
		return index.updateNames[hashUpdate(signed)] == "", nil
	}
	return false, j.appendIfMissing(index, logSize, partIndex, signed)
}

// ReadEntries fails on a damaged entry, which may have registered an epoch.
func (j *Journal) ReadEntries() ([]Entry, error) {
	paths, err := j.listUpdatePaths()
	if err != nil {
		return nil, err
	}
	entries, entryErrors := make([]Entry, len(paths)), make([]error, len(paths))
	readerCount := min(len(paths), maxJournalReaders)
	parallel.ProcessEach(readerCount, func(reader int) {
		for index := reader; index < len(paths); index += readerCount {
			entries[index], entryErrors[index] = j.checkJournalEntry(paths[index])
		}
	})
	return entries, cmp.Or(entryErrors...)
}

// checkJournalEntry is ReadEntry without decoding a routine update, which is most of the cost.
func (j *Journal) checkJournalEntry(path string) (Entry, error) {
	signed, err := os.ReadFile(path)
	if err == nil && bytes.HasSuffix(signed, []byte(registry.RoutineUpdateSuffix)) && j.anchor.IsAuthentic(signed, new(registry.Update)) {
		return Entry{Path: path, Hash: registry.HashUpdate(signed)}, nil
	}
	entry, _, err := j.ReadEntry(path)
	return entry, err
}

// ReadEntry authenticates and decodes the update file at path.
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
	paths, err := j.listUpdatePaths()
	if err != nil {
		return nil, err
	}
	var names []string
	for _, path := range slices.DeleteFunc(paths, isRoutineUpdateFile) {
		_, update, err := j.ReadEntry(path)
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
