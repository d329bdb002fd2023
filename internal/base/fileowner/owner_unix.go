//go:build unix

package fileowner

import (
	"os"
	"syscall"
)

// directoryFlags reject a link with which the parent's owner has replaced a new directory.
const directoryFlags = os.O_RDONLY | syscall.O_DIRECTORY | syscall.O_NOFOLLOW

func findOwner(path string) *owner {
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	stat := info.Sys().(*syscall.Stat_t)
	return &owner{int(stat.Uid), int(stat.Gid)}
}
