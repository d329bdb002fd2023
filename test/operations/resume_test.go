package operations

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/anchor"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// A process that is resumed without its anchor finds a value there that it has not written.
func TestProcessBehindItsAnchorRecoversWithoutARestart(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee, process := mesh.RegisterCommittee("eur"), mesh.GetProcess(2)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	// After its mark the node has no anchor write left, which could overwrite the one below.
	mesh.WaitForMarks(meshtest.SignFirst(committee, 1))
	config, err := config.Load(mesh.Directory, 2)
	meshtest.RequireNoError(t, err)

	process.Pause()
	content, err := os.ReadFile(config.GetAnchorPath())
	meshtest.RequireNoError(t, err)
	laterPath := meshtest.WriteFile(t, "anchor.bin", string(content))
	later, err := anchor.Open(laterPath, host.NewIdentity(config.Genesis, 2), slog.New(slog.DiscardHandler))
	meshtest.RequireNoError(t, err)
	progress, err := later.Read()
	progress.Position += 1 << 20
	meshtest.RequireNoError(t, errors.Join(err, later.Write(progress), later.Close()))
	content, err = os.ReadFile(laterPath)
	meshtest.RequireNoError(t, err)
	file, err := os.OpenFile(config.GetAnchorPath(), os.O_WRONLY, 0) // The node has mapped it, so it must not be truncated.
	meshtest.RequireNoError(t, err)
	_, err = file.Write(content)
	meshtest.RequireNoError(t, errors.Join(err, file.Close()))
	process.Signal(syscall.SIGCONT)

	meshtest.WaitUntil(t, func() error {
		log, err := os.ReadFile(process.LogPath)
		if _, since, _ := strings.Cut(string(log), host.ErrResumed.Error()); err == nil && !strings.Contains(since, `"recovered"`) {
			return fmt.Errorf("the log has no recovery after the error: %w", host.ErrResumed)
		}
		return err
	})
	mesh.KillNodes(0, 1)
	mesh.RequireConflictRefused(committee, 1)
}
