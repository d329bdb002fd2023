// Package fileowner creates files and directories so that a command that runs as root, as under sudo, leaves them
// usable by their user. A replacement keeps the old file's owner and group. Anything else that root creates in
// another user's directory belongs to that user. A file system that refuses the change is no error.
package fileowner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const rootID = 0

type owner struct{ userID, groupID int }

// chooseOwner returns nil if a new file keeps the owner that it gets from its creator.
// Each of replaced and directory is nil if it is unknown.
func chooseOwner(creatorID int, replaced, directory *owner) *owner {
	switch {
	case replaced != nil && creatorID != rootID: // only the group can change
		return &owner{creatorID, replaced.groupID}
	case replaced != nil:
		return replaced
	case creatorID == rootID && directory != nil && directory.userID != rootID:
		return directory
	}
	return nil
}

func changeOwner(file *os.File, replaced *owner, path string) {
	if chosen := chooseOwner(os.Geteuid(), replaced, findOwner(filepath.Dir(path))); chosen != nil {
		_ = file.Chown(chosen.userID, chosen.groupID)
	}
}

// Inherit sets the owner of a temporary file that will be renamed to path.
func Inherit(file *os.File, path string) { changeOwner(file, findOwner(path), path) }

// OpenFile is os.OpenFile. It never changes the owner of an existing file, which may be the target of a link.
func OpenFile(path string, flags int, mode fs.FileMode) (*os.File, error) {
	if flags&os.O_CREATE == 0 || os.Geteuid() != rootID {
		return os.OpenFile(path, flags, mode)
	}
	file, err := os.OpenFile(path, flags|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return os.OpenFile(path, flags, mode)
	}
	if err == nil {
		changeOwner(file, nil, path)
	}
	return file, err
}

// WriteFile is os.WriteFile.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	file, err := OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// MakeDirectories is os.MkdirAll.
func MakeDirectories(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) && os.Geteuid() == rootID {
		if err := MakeDirectories(filepath.Dir(path), mode); err != nil {
			return err
		}
		if chosen := chooseOwner(rootID, nil, findOwner(filepath.Dir(path))); chosen != nil {
			makeOwnedDirectory(path, mode, chosen)
		}
	}
	return os.MkdirAll(path, mode)
}

// NewLock is flock.New for a lock file that remains. The lock's methods report a file that cannot be created.
func NewLock(path string, options ...flock.Option) *flock.Flock {
	if file, err := OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	}
	return flock.New(path, options...)
}
