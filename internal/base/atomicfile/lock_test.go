package atomicfile

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestWaitForALockTimesOut(t *testing.T) {
	for name, withLock := range map[string]func(string, func() error) error{"directory": WithDirectoryLock, "file": WithFileLock} {
		synctest.Test(t, func(t *testing.T) {
			path := t.TempDir()
			err := withLock(path, func() error { return withLock(path, func() error { return nil }) })
			if err == nil || !strings.Contains(err.Error(), "another process has held the lock") {
				t.Errorf("%s: error is %v, expected a timeout", name, err)
			}
		})
	}
}
