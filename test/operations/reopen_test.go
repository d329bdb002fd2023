package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestSecondFailureDuringAReopeningIsRetried(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	locked, err := os.Create(mesh.LoadNode(0).GetAnchorPath() + ".new")
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, errors.Join(syscall.Flock(int(locked.Fd()), syscall.LOCK_EX), os.Rename(locked.Name(), mesh.LoadNode(0).GetAnchorPath())))
	meshtest.WaitUntil(t, func() error {
		log, err := os.ReadFile(mesh.GetProcess(0).LogPath)
		if err == nil && !strings.Contains(string(log), "cannot lock") {
			return errors.New("the node has not noticed the locked anchor")
		}
		return err
	})

	// The times only aim the fault at the reopening, which starts after 2.1 s.
	time.Sleep(2700 * time.Millisecond)
	meshtest.RequireNoError(t, os.Remove(filepath.Join(config.GetDataDirectory(mesh.Directory, 0), "MANIFEST")))
	time.Sleep(3 * time.Second)
	meshtest.RequireNoError(t, locked.Close())
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
}
