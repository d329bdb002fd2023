package atomicfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestLockFileIsOpenToOtherUsersWithAnyUmask(t *testing.T) {
	directory := t.TempDir()
	defer syscall.Umask(syscall.Umask(0o077))
	err := WithFileLock(filepath.Join(directory, "release.json"), func() error {
		info, err := os.Stat(filepath.Join(directory, ".release.json.qclock"))
		if err == nil && info.Mode().Perm() != 0o666 {
			t.Errorf("the lock file has mode %o, expected 666", info.Mode().Perm())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
