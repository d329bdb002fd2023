package atomicfile

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// In a directory such as /tmp, another user can have a file at the path when Create begins, and delete it before Create ends.
func TestCreatedFileIgnoresTheOwnerOfAnEarlierFile(t *testing.T) {
	const roundCount, otherUserID = 20, 900
	for range roundCount {
		directory := t.TempDir()
		path := filepath.Join(directory, "key.pem")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		if os.Geteuid() == 0 {
			require.NoError(t, os.Chown(path, otherUserID, otherUserID))
		}
		var deleter sync.WaitGroup
		var hasEnded atomic.Bool
		deleter.Go(func() {
			for !hasEnded.Load() {
				if entries, _ := os.ReadDir(directory); len(entries) > 1 {
					_ = os.Remove(path)
					return
				}
			}
		})
		_ = Create(path, make([]byte, 64<<10), 0o600) // It fails if the deletion is late.
		hasEnded.Store(true)
		deleter.Wait()
		if info, err := os.Stat(path); err == nil && info.Size() > 0 {
			require.Equal(t, "owner", int(info.Sys().(*syscall.Stat_t).Uid), os.Geteuid())
		}
	}
}
