package gateway

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestHealthChecksAndVotesShareTooFewDescriptors(t *testing.T) {
	t.Parallel()
	const groupCount, descriptorLimit = 3, 20
	mesh := meshtest.StartMesh(t, 5*groupCount)
	committee, gateway := mesh.RegisterCommittee("eur"), startGateway(t, mesh)
	conn := dialGateway(t, gateway)
	verifyAtEachGroup := func() {
		for group := range topology.GroupID(groupCount) {
			waitForReason(t, conn, meshtest.SignFirst(committee, mesh.FindRound(committee, group)), qcmeshv1.Reason_REASON_QUORUM_MET)
		}
	}
	verifyAtEachGroup()
	meshtest.RequireNoError(t, unix.Prlimit(gateway.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	for group := range topology.GroupID(groupCount) { // closes the connections that predate the limit
		mesh.KillNodes(meshtest.ListOwners(group)...)
		mesh.StartNodes(meshtest.ListOwners(group)...)
	}
	verifyAtEachGroup()
	waitForHealth(t, conn, grpc_health_v1.HealthCheckResponse_SERVING)
	conn = dialGateway(t, gateway) // needs another descriptor
	verifyAtEachGroup()
}

func TestGatewayRejectsALowDescriptorLimit(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ limit, clientDirectory, expected string }{
		{"17", createClientDirectory(t), "RLIMIT_NOFILE is 17, expected at least 32"},
		{"54", meshdirectory.GetClientDirectory(meshtest.StartMesh(t, 12).Directory), "RLIMIT_NOFILE is 54, expected at least 55 for 12 verifiers"},
	} {
		command := newLimitedGateway(t, test.limit, test.clientDirectory, meshtest.NewSocketPath(t))
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != exitError || !strings.Contains(string(output), test.expected) {
			t.Errorf("the gateway ended with %v and printed %q, expected exit status %d and %q", err, output, exitError, test.expected)
		}
	}
}

func newLimitedGateway(t *testing.T, limit, clientDirectory, socketPath string) *exec.Cmd {
	return exec.CommandContext(meshtest.NewContext(t), "sh", "-c", `ulimit -n "$0" && exec "$@"`, limit, meshtest.GetExecutable(t),
		"gateway", "--client-directory", clientDirectory, "--listen", "unix:"+socketPath)
}

// startLimitedGateway returns a connection to a serving gateway.
func startLimitedGateway(t *testing.T, mesh *meshtest.Mesh, limit string) *grpc.ClientConn {
	path := meshtest.NewSocketPath(t)
	command := newLimitedGateway(t, limit, meshdirectory.GetClientDirectory(mesh.Directory), path)
	meshtest.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	conn := dialGateway(t, &meshtest.Gateway{Network: "unix", Address: path})
	waitForHealth(t, conn, grpc_health_v1.HealthCheckResponse_SERVING)
	return conn
}

func TestGatewayAtItsMinimumOfDescriptorsDecidesBesideHungVerifiers(t *testing.T) {
	t.Parallel()
	const groupCount = 3
	mesh := meshtest.StartMesh(t, 6*groupCount)
	committee := mesh.RegisterCommittee("eur")
	var certificates []*certificate.Certificate
	for group := range topology.GroupID(groupCount) {
		certificates = append(certificates, meshtest.SignFirst(committee, mesh.FindRound(committee, group)))
	}
	for group := range topology.GroupID(groupCount) {
		for _, id := range mesh.ListOwners(group)[:2] {
			mesh.GetProcess(id).Pause()
			defer mesh.KillNodes(id)
		}
	}
	conn := startLimitedGateway(t, mesh, "74")
	for _, signed := range certificates {
		waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
	}
}

func TestGatewayIsNotServingOnceTheMeshOutgrowsItsDescriptors(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	conn := startLimitedGateway(t, mesh, "36")
	mesh.RunCommand(0, "topology", "add", "--nodes", "6")
	meshtest.WaitUntil(t, func() error {
		// A read of the topology spares the wait for the periodic one.
		err := conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetTopologyProcedure, new(qcmeshv1.GetTopologyRequest), new(qcmeshv1.GetTopologyResponse))
		var status qcmeshv1.GetStatusResponse
		err = errors.Join(err, conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetStatusProcedure, new(qcmeshv1.GetStatusRequest), &status))
		if err == nil && !strings.Contains(status.WaitingFor, "expected at least 55 for 12 verifiers") {
			return fmt.Errorf("the status is %v, expected it to name the descriptor limit", &status)
		}
		return err
	})
	waitForHealth(t, conn, grpc_health_v1.HealthCheckResponse_NOT_SERVING)
}
