package operations

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestQuarantinesAndALostMajorityAreLogged(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
	for _, node := range meshtest.ListOwners(0) {
		waitForLog(t, mesh, node, "quarantined signers")
	}

	mesh.KillNodes(2, 3, 4)
	verifier, endpoints := mesh.OpenClient()
	meshtest.WaitUntil(t, func() error {
		_, err := verifier.VerifyAt(t.Context(), endpoints[0], committee.SignRelease(2, "held", 0, 11))
		return err
	})
	for _, message := range []string{"holding requests", "cannot connect to a peer", "lost contact with a majority"} {
		waitForLog(t, mesh, 0, message)
	}
	mesh.StartNodes(2, 3, 4)
	waitForLog(t, mesh, 0, "regained contact with a majority")
	waitForLog(t, mesh, 0, "connected to a peer again")
}

func TestNodeWorksWithABlockedOrClosedStandardError(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	for node, breakPipe := range map[topology.NodeID]func(reader, writer *os.File){
		0: func(reader, _ *os.File) { reader.Close() },
		1: func(_, writer *os.File) {
			// The write fills the pipe and then times out.
			meshtest.RequireNoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			_, _ = writer.Write(make([]byte, 4<<20))
		},
	} {
		reader, writer, err := os.Pipe()
		meshtest.RequireNoError(t, err)
		t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
		breakPipe(reader, writer)
		mesh.KillNodes(node)
		command := exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), "node", "--directory", mesh.Directory, "--id", node.String())
		command.Stderr = writer
		meshtest.RequireNoError(t, command.Start())
		waitForPage(t, mesh, node, "/readyz", "ok\n")
		meshtest.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
		meshtest.RequireNoError(t, command.Wait())
	}
}
