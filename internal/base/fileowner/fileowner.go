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

// changeOwner takes a new file, and the name of the one in the same directory that it will replace, or "".
func changeOwner(file *os.File, replacedName string) {
	replaced, directory := findOwnersAround(file, replacedName)
	if chosen := chooseOwner(os.Geteuid(), replaced, directory); chosen != nil {
		_ = file.Chown(chosen.userID, chosen.groupID)
	}
}

// Inherit sets the owner of a temporary file that will replace path, which is in the same directory.
func Inherit(file *os.File, path string) { changeOwner(file, filepath.Base(path)) }

// InheritFromDirectory sets the owner of a new file that replaces none.
func InheritFromDirectory(file *os.File) { changeOwner(file, "") }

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
		InheritFromDirectory(file)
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
		if chooseOwner(rootID, nil, findOwner(filepath.Dir(path))) != nil {
			makeOwnedDirectory(path, mode)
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
