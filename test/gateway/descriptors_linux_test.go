package gateway

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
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
	meshtest.WaitUntil(t, func() error {
		response, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), new(grpc_health_v1.HealthCheckRequest))
		if err == nil && response.Status != grpc_health_v1.HealthCheckResponse_SERVING {
			return fmt.Errorf("the status is %s, expected SERVING", response.Status)
		}
		return err
	})
	conn = dialGateway(t, gateway) // needs another descriptor
	verifyAtEachGroup()
}

func TestGatewayRejectsALowDescriptorLimit(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), meshtest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-c", `ulimit -n 17 && exec "$@"`, "sh", meshtest.GetExecutable(t),
		"gateway", "--client-directory", createClientDirectory(t), "--listen", "unix:"+meshtest.NewSocketPath(t))
	output, err := command.CombinedOutput()
	const expected = "RLIMIT_NOFILE is 17, expected at least 32"
	if command.ProcessState.ExitCode() != exitError || !strings.Contains(string(output), expected) {
		t.Fatalf("the gateway ended with %v and printed %q, expected exit status %d and %q", err, output, exitError, expected)
	}
}
