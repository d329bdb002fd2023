package gateway

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestGatewayIsNotServingFromARollbackOfAllMachinesUntilTheRestore(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas, " owners"), func(t *testing.T) { checkRollbackOfAllMachines(t, replicas) })
	}
}

func checkRollbackOfAllMachines(t *testing.T, replicas int) {
	mesh := meshtest.StartUndeclaredMesh(t, replicas)
	committee, conn, owners := mesh.RegisterCommittee("eur"), dialGateway(t, startGateway(t, mesh)), mesh.ListOwners(0)
	machines, images := filepath.Join(mesh.Directory, "nodes"), filepath.Join(t.TempDir(), "images")
	copyMachines := func(target, source string) {
		mesh.KillNodes(owners...)
		meshtest.RequireNoError(t, errors.Join(meshdirectory.ReplaceDirectory(target, source), mesh.Start(owners...)))
	}
	copyMachines(images, machines)
	mesh.Resume()
	waitForReason(t, conn, meshtest.SignFirst(committee, 1), qcmeshv1.Reason_REASON_QUORUM_MET)
	copyMachines(machines, images)
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.NeedsResume }, owners...)

	conflict := meshtest.SignConflict(committee, 1)
	response, err := callVerify(t, conn, conflict)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "verdict", response.Verdict, qcmeshv1.Verdict_VERDICT_HOLD)
	waitForHealth(t, conn, grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	read := func() (recordErr, evidenceErr error) {
		key := &qcmeshv1.GetRecordRequest{Committee: "eur", Epoch: 1, Round: 1}
		return conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetRecordProcedure, key, new(qcmeshv1.GetRecordResponse)),
			conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceListEvidenceProcedure, new(qcmeshv1.ListEvidenceRequest), new(qcmeshv1.ListEvidenceResponse))
	}
	recordErr, evidenceErr := read()
	meshtest.RequireEqual(t, "codes of the reads", []codes.Code{status.Code(recordErr), status.Code(evidenceErr)}, []codes.Code{codes.Unavailable, codes.Unavailable})

	mesh.RunCommand(0, "restore", "--all", "--yes")
	waitForHealth(t, conn, grpc_health_v1.HealthCheckResponse_SERVING)
	meshtest.WaitUntil(t, func() error { return errors.Join(read()) })
	waitForReason(t, conn, conflict, qcmeshv1.Reason_REASON_SEALED)

	// A group that never saw the restore serves the same gateway.
	mesh.RunCommand(0, "topology", "add", "--nodes", fmt.Sprint(replicas))
	meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(1)...))
	mesh.RunCommand(0, "topology", "activate")
	later := mesh.RegisterCommittee("usd")
	waitForReason(t, conn, meshtest.SignFirst(later, mesh.FindRound(later, 1)), qcmeshv1.Reason_REASON_QUORUM_MET)
}

func TestIdleGatewayAndForwarderServeAGroupAfterColdStartsAndRefills(t *testing.T) {
	t.Parallel()
	const coldStartCount = 9
	mesh := meshtest.StartMesh(t, 12)
	committee, conn, owners := mesh.RegisterCommittee("eur"), dialGateway(t, startGateway(t, mesh)), mesh.ListOwners(1)
	signed := meshtest.SignFirst(committee, mesh.FindRound(committee, 1))
	verifier, endpoints := mesh.OpenClient()
	requireAcceptances := func() {
		waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
		meshtest.WaitUntil(t, func() error {
			result, err := verifier.VerifyAt(t.Context(), endpoints[0], signed)
			if err == nil && result.Verdict != certificate.VerdictAccept {
				return fmt.Errorf("the forwarder's result is %+v, expected an acceptance", result)
			}
			return err
		})
	}
	requireAcceptances()
	for range coldStartCount {
		mesh.KillNodes(owners...)
		mesh.StartNodes(owners...)
	}
	for _, id := range owners {
		refillDisk(t, mesh, id)
	}
	requireAcceptances()
}

func refillDisk(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) {
	mesh.KillNodes(id)
	meshtest.RequireNoError(t, os.RemoveAll(mesh.LoadNode(id).DataDirectory))
	mesh.StartNodes(id)
}
