package eventloop

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// An obsolete store moves to a subdirectory of the data directory, which may be a
// mount point and so cannot be renamed itself. The subdirectory has a fixed name
// until all files are in it. A start after a crash finishes the move, because a
// partial store would be salvaged without the log that shows it to be obsolete.
const (
	pendingSetAsideName = "set-aside.tmp"
	setAsideTimeLayout  = "set-aside-20060102T150405.000Z"
)

// proofsFileName has the evidence of an obsolete store, and moves with it. The name has the format's version.
const proofsFileName = "proofs-v1.bin"

// beginSetAside makes the next finishSetAside move the store in dataDirectory, which stopped with cause.
func beginSetAside(fileSystem storage.FS, dataDirectory string, cause error) error {
	if obsolete, hasProofs := errors.AsType[*registrylog.ObsoleteLogError](cause); hasProofs {
		content := codec.Append(nil, &wire.Proofs{Evidence: obsolete.Proofs})
		if err := atomicfile.WriteDurably(filepath.Join(dataDirectory, proofsFileName), content); err != nil {
			return err
		}
	}
	return fileSystem.MakeDirectory(filepath.Join(dataDirectory, pendingSetAsideName))
}

// finishSetAside returns the directory to which it has moved the store, or "" if
// no move was begun. The store must be closed.
func finishSetAside(fileSystem storage.FS, dataDirectory string, now time.Time) (string, error) {
	pendingDirectory := filepath.Join(dataDirectory, pendingSetAsideName)
	if _, err := os.Stat(pendingDirectory); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	lock, err := fileSystem.LockDirectory(dataDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := removeReserve(dataDirectory); err != nil {
		return "", err
	}
	if err := moveFiles(fileSystem, dataDirectory, pendingDirectory); err != nil {
		return "", fmt.Errorf("set the obsolete store in %s aside: %w", dataDirectory, err)
	}
	finalDirectory := filepath.Join(dataDirectory, now.UTC().Format(setAsideTimeLayout))
	if err := fileSystem.Rename(pendingDirectory, finalDirectory); err != nil {
		return "", err
	}
	return finalDirectory, fileSystem.SyncDirectory(dataDirectory)
}

// moveFiles durably moves every entry of source that is not a directory.
func moveFiles(fileSystem storage.FS, source, destination string) error {
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.IsDir() {
			continue
		}
		if err := fileSystem.Rename(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(fileSystem.SyncDirectory(destination), fileSystem.SyncDirectory(source))
}

// readSetAsideProofs returns the unverified evidence of the stores that were set aside in
// dataDirectory. It skips a damaged file, because an earlier start has usually stored its proofs.
func readSetAsideProofs(dataDirectory string, logger *slog.Logger) (proofs []certificate.Evidence) {
	directory := os.DirFS(dataDirectory)
	paths, _ := fs.Glob(directory, "set-aside-*/"+proofsFileName)
	for _, path := range paths {
		var saved wire.Proofs
		content, err := fs.ReadFile(directory, path)
		if err == nil {
			err = codec.Decode(content, &saved)
		}
		if err != nil {
			logger.Error("cannot read all proofs of a store that was set aside", "path", filepath.Join(dataDirectory, path), "error", err)
		}
		proofs = append(proofs, saved.Evidence...)
	}
	return proofs
}
