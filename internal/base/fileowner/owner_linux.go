package fileowner

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func findOwner(path string) *owner {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return nil
	}
	return &owner{int(stat.Uid), int(stat.Gid)}
}

// makeOwnedDirectory tries to create path. The directory has its owner before it has its
// name, because a file that another process created in between would belong to root.
func makeOwnedDirectory(path string, mode fs.FileMode, chosen *owner) {
	temporary := filepath.Join(filepath.Dir(path), ".new-"+rand.Text())
	if os.Mkdir(temporary, mode) != nil {
		return
	}
	defer os.Remove(temporary) //nolint:errcheck // It is gone after the rename.
	// The parent's owner may have replaced the directory with a link.
	directory, err := os.OpenFile(temporary, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return
	}
	defer directory.Close()
	_ = directory.Chown(chosen.userID, chosen.groupID)
	if err := unix.Renameat2(unix.AT_FDCWD, temporary, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE); errors.Is(err, unix.EINVAL) {
		_ = os.Rename(temporary, path) // NFS lacks the flag.
	}
}
