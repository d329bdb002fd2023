package verdicts

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// forwardAddress leads connections to address on to target, until release is
// called. Release also ends the open ones, as the move of an IP address does.
func forwardAddress(t *testing.T, address, target string) (release func()) {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	meshtest.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	copyStream := func(destination, source net.Conn) {
		context.AfterFunc(ctx, func() { source.Close() })
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				inbound.Close()
				continue
			}
			go copyStream(inbound, outbound)
			go copyStream(outbound, inbound)
		}
	}()
	release = func() {
		_ = supervisor.CloseListener(listener) // It fails at the second call.
		cancel()
	}
	t.Cleanup(release)
	return release
}

// startAtNodeAddress runs the copy in meshDirectory behind the node's peer address,
// and waits until it is ready.
func (m *testMesh) startAtNodeAddress(node topology.NodeID, meshDirectory string) (process *supervisor.Process, releaseAddress func()) {
	m.t.Helper()
	config, err := config.Load(meshDirectory, node)
	meshtest.RequireNoError(m.t, err)
	releaseAddress = forwardAddress(m.t, config.AddressBook.Nodes[node].Peer, config.Listen.Peer)
	process, err = supervisor.StartProcess(m.Executable, meshDirectory, node)
	meshtest.RequireNoError(m.t, err)
	m.t.Cleanup(process.Kill)
	meshtest.RequireNoError(m.t, process.WaitUntilReady(meshtest.NewContext(m.t)))
	return process, releaseAddress
}

func TestSupersededCopyReturnsWithItsDiskOnlyAtTheNodesAddress(t *testing.T) {
	t.Parallel()
	mesh, firstDirectory, secondDirectory := startMesh(t, 5), t.TempDir(), t.TempDir()
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(2)
	firstEndpoint := mesh.copyNode(2, firstDirectory)
	secondEndpoint := mesh.copyNode(2, secondDirectory)
	first, releaseAddress := mesh.startAtNodeAddress(2, firstDirectory)
	mesh.requireDecision(0, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)

	releaseAddress()
	second, releaseAddress := mesh.startAtNodeAddress(2, secondDirectory)
	requireSupersededExit(t, first)
	mesh.endpoints = []string{2: secondEndpoint}
	mesh.requireConflictRefused(2, committee, 1)
	// A supervisor that ignores the exit status does not make the copies alternate.
	meshtest.RunCommand(t, exitSuperseded, "node", "--directory", firstDirectory, "--id", "node-2").RequireText("superseded", "unchanged")
	meshtest.RequireEqual(t, "exit of the second copy", second.HasExited(), false)

	second.Kill()
	releaseAddress()
	mesh.startAtNodeAddress(2, firstDirectory)
	mesh.endpoints = []string{2: firstEndpoint}
	mesh.KillNodes(0, 1)
	mesh.requireDecision(2, committee.SignRelease(2, "release", 0, 11), certificate.ReasonQuorumMet, 8)
}
