package fileowner

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func findOwner(path string) *owner { return findOwnerAt(unix.AT_FDCWD, path) }

func findOwnerAt(directoryDescriptor int, path string) *owner {
	var stat unix.Stat_t
	if unix.Fstatat(directoryDescriptor, path, &stat, 0) != nil {
		return nil
	}
	return &owner{int(stat.Uid), int(stat.Gid)}
}

// findOwnersAround returns the owners of replacedName and of the directory that contains both it and file. Both are nil
// if file is no longer at its path, because a user may have pointed a link in that path at their own directory.
func findOwnersAround(file *os.File, replacedName string) (replaced, directory *owner) {
	directoryPath, name := filepath.Split(file.Name())
	descriptor, err := unix.Open(directoryPath+".", unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, nil
	}
	defer unix.Close(descriptor) //nolint:errcheck // Nothing was written.
	var opened, listed unix.Stat_t
	if unix.Fstat(int(file.Fd()), &opened) != nil || unix.Fstatat(descriptor, name, &listed, unix.AT_SYMLINK_NOFOLLOW) != nil ||
		opened.Dev != listed.Dev || opened.Ino != listed.Ino {
		return nil, nil
	}
	return findOwnerAt(descriptor, replacedName), findOwnerAt(descriptor, ".")
}

// makeOwnedDirectory tries to create path. The directory has its owner before it has its
// name, because a file that another process created in between would belong to root.
func makeOwnedDirectory(path string, mode fs.FileMode) {
	temporary := filepath.Join(filepath.Dir(path), ".new-"+rand.Text())
	if os.Mkdir(temporary, mode) != nil {
		return
	}
	defer os.Remove(temporary) //nolint:errcheck // It is gone after the rename.
	// The parent's owner may have replaced the directory with a link, or with one of root's other directories.
	directory, err := os.OpenFile(temporary, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return
	}
	defer directory.Close()
	if _, err := directory.Readdirnames(1); !errors.Is(err, io.EOF) {
		return
	}
	InheritFromDirectory(directory)
	if err := unix.Renameat2(unix.AT_FDCWD, temporary, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE); errors.Is(err, unix.EINVAL) {
		_ = os.Rename(temporary, path) // NFS lacks the flag.
	}
}
