package admin

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
)

// The authority's journal holds every update that may have reached the mesh, so
// that a restore can repeat those which a backup lacks. Each is one file,
//
//	admin/journal/LOGSIZE-PART-HASH.update
//
// whose content is the authority-signed update. LOGSIZE is the size of the log
// against which it was planned, so names sort in dependency order without a
// clock or a lock.
const journalSuffix = ".update"

type journalEntry struct {
	path   string
	update registry.Update
}

func (a *Admin) getJournalDirectory() string {
	return filepath.Join(deployment.GetAdminDirectory(a.mesh.Directory), "journal")
}

// appendJournal returns once signed is durable.
func (a *Admin) appendJournal(logSize uint64, partIndex int, signed authority.Signed) error {
	directory := a.getJournalDirectory()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%012d-%06d-%.8x%s", logSize, partIndex, sha256.Sum256(signed), journalSuffix)
	if err := atomicfile.Write(filepath.Join(directory, name), signed, 0o600); err != nil {
		return err
	}
	return errors.Join(atomicfile.SyncDirectory(directory), atomicfile.SyncDirectory(filepath.Dir(directory)))
}

// readJournal fails on a damaged entry, which may have registered an epoch.
func (a *Admin) readJournal() ([]journalEntry, error) {
	files, err := os.ReadDir(a.getJournalDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var entries []journalEntry
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), journalSuffix) {
			continue // the temporary file of an interrupted append
		}
		entry := journalEntry{path: filepath.Join(a.getJournalDirectory(), file.Name())}
		signed, err := os.ReadFile(entry.path)
		if err == nil {
			err = a.mesh.Genesis.Anchor.Open(signed, &entry.update)
		}
		if err != nil {
			return nil, fmt.Errorf("read journal entry %s: %w", entry.path, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
