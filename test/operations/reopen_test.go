package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestSecondFailureDuringAReopeningIsRetried(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	// The anchor directory is replaced by one that another process has locked.
	anchorDirectory := mesh.GetAnchorDirectory(0)
	meshtest.RequireNoError(t, os.Mkdir(anchorDirectory+".new", 0o700))
	locked, err := os.Open(anchorDirectory + ".new")
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, syscall.Flock(int(locked.Fd()), syscall.LOCK_EX))
	meshtest.RequireNoError(t, unix.Renameat2(unix.AT_FDCWD, locked.Name(), unix.AT_FDCWD, anchorDirectory, unix.RENAME_EXCHANGE))
	meshtest.WaitUntil(t, func() error {
		log, err := os.ReadFile(mesh.GetProcess(0).LogPath)
		if err == nil && !strings.Contains(string(log), "which another process may be using") {
			return errors.New("no reopening has failed on the locked anchor directory")
		}
		return err
	})

	meshtest.RequireNoError(t, os.Remove(filepath.Join(config.GetDataDirectory(mesh.Directory, 0), "MANIFEST")))
	meshtest.RequireNoError(t, locked.Close())
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
}
