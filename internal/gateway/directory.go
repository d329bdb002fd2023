package gateway

import (
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// checkSocketDirectory fails if a user other than root and this process's user can create the socket
// at socketPath while the gateway is down, or can replace a directory or link that leads to it.
func checkSocketDirectory(socketPath string) error {
	// filepath.Dir would remove "link/..", which the kernel resolves through the link.
	directory, _ := filepath.Split(socketPath)
	if !filepath.IsAbs(directory) {
		workingDirectory, err := syscall.Getwd()
		if err != nil {
			return os.NewSyscallError("getcwd", err)
		}
		directory = workingDirectory + "/" + directory
	}
	resolved, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	for _, path := range []string{resolved, filepath.Clean(directory)} {
		for isAncestor := false; ; path, isAncestor = filepath.Dir(path), true {
			if err := checkWriters(path, isAncestor); err != nil {
				return err
			}
			if path == "/" {
				break
			}
		}
	}
	return nil
}

// checkWriters checks one directory or symbolic link. A sticky bit protects only existing
// entries, so it suffices for an ancestor, and not for the socket's own directory.
func checkWriters(path string, isAncestor bool) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	const groupWrite, otherWrite = 0o020, 0o002
	stat, mode := info.Sys().(*syscall.Stat_t), info.Mode()
	switch {
	case stat.Uid != 0 && int(stat.Uid) != os.Geteuid():
		return fmt.Errorf("%s belongs to user %d: %w", path, stat.Uid, ErrOpenToLocalUsers)
	case !mode.IsDir(), isAncestor && mode&fs.ModeSticky != 0:
		return nil
	case mode&otherWrite != 0, mode&groupWrite != 0 && (!isPrivateGroup(stat.Gid) || hasAccessControlList(path)):
		return fmt.Errorf("other users can write to %s, which has mode %04o: %w", path, mode.Perm(), ErrOpenToLocalUsers)
	}
	return nil
}

// isPrivateGroup reports whether groupID is this user's primary group and has the user's name.
// Systems with such groups use umask 002, so the group can write to every new directory.
func isPrivateGroup(groupID uint32) bool {
	owner, err := user.LookupId(strconv.Itoa(os.Geteuid()))
	if err != nil || owner.Gid != strconv.FormatUint(uint64(groupID), 10) {
		return false
	}
	group, err := user.LookupGroupId(owner.Gid)
	return err == nil && group.Name == owner.Username
}

// hasAccessControlList reports whether the group bits of path's mode also apply to named users and groups.
func hasAccessControlList(path string) bool {
	_, err := unix.Getxattr(path, "system.posix_acl_access", nil)
	return err == nil
}
