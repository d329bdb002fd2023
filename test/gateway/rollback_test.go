package gateway

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// raiseRollbackAlarm has the gateway accept lost, returns the machines of nodes to before that, and waits until it holds next.
func raiseRollbackAlarm(t *testing.T, mesh *meshtest.Mesh, conn *grpc.ClientConn, lost, next *certificate.Certificate, nodes []topology.NodeID) {
	waitForReason := func(signed *certificate.Certificate, expected qcmeshv1.Reason) {
		meshtest.WaitUntil(t, func() error {
			response, err := callVerify(t, conn, signed)
			if err == nil && response.Reason != expected {
				return fmt.Errorf("the reason is %s, expected %s", response.Reason, expected)
			}
			return err
		})
	}
	copyMachines := func(target, source string) {
		mesh.KillNodes(nodes...)
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(target, source))
		mesh.StartNodes(nodes...)
	}
	machines, images := filepath.Join(mesh.Directory, "nodes"), filepath.Join(t.TempDir(), "images")
	copyMachines(images, machines)
	waitForReason(lost, qcmeshv1.Reason_REASON_QUORUM_MET)
	copyMachines(machines, images)
	waitForReason(next, qcmeshv1.Reason_REASON_ROLLBACK_DETECTED)
}

func TestGatewayIsNotServingFromARollbackUntilTheRestore(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee, conn := mesh.RegisterCommittee("eur"), dialGateway(t, startGateway(t, mesh))
	checkHealth := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) error {
		response, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), new(grpc_health_v1.HealthCheckRequest))
		if err == nil && response.Status != expected {
			return fmt.Errorf("the status is %s, expected %s", response.Status, expected)
		}
		return err
	}
	raiseRollbackAlarm(t, mesh, conn, meshtest.SignFirst(committee, 1), meshtest.SignFirst(committee, 2), owners)
	meshtest.RequireNoError(t, checkHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING))
	read := func() (recordErr, evidenceErr error) {
		key := &qcmeshv1.GetRecordRequest{Committee: "eur", Epoch: 1, Round: 1}
		return conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetRecordProcedure, key, new(qcmeshv1.GetRecordResponse)),
			conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceListEvidenceProcedure, new(qcmeshv1.ListEvidenceRequest), new(qcmeshv1.ListEvidenceResponse))
	}
	recordErr, evidenceErr := read()
	meshtest.RequireEqual(t, "codes of the reads", []codes.Code{status.Code(recordErr), status.Code(evidenceErr)}, []codes.Code{codes.Unavailable, codes.Unavailable})

	mesh.RunCommand(0, "restore", "--group", "0", "--yes")
	meshtest.WaitUntil(t, func() error { return checkHealth(grpc_health_v1.HealthCheckResponse_SERVING) })
	meshtest.WaitUntil(t, func() error { return errors.Join(read()) })
}

func TestGatewayListsEvidenceSoonAfterARolledBackGroupIsRetired(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee, conn := mesh.RegisterCommittee("eur"), dialGateway(t, startGateway(t, mesh))
	lost := meshtest.SignFirst(committee, mesh.FindRound(committee, 1))
	raiseRollbackAlarm(t, mesh, conn, lost, lost, meshtest.ListOwners(0, 1))
	listEvidence := func() error {
		return conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceListEvidenceProcedure, new(qcmeshv1.ListEvidenceRequest), new(qcmeshv1.ListEvidenceResponse))
	}
	meshtest.RequireEqual(t, "code before the restore", status.Code(listEvidence()), codes.Unavailable)

	mesh.RunCommand(0, "restore", "--all", "--yes")
	mesh.RunCommand(0, "topology", "drain", "1")
	ranges := []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds}}
	mesh.ApplyUpdate(&registry.Update{Seals: ranges, Prunes: ranges})
	mesh.RunCommand(0, "topology", "retire", "1")
	for _, id := range meshtest.ListOwners(1) {
		meshtest.WaitUntil(t, func() error {
			select {
			case <-mesh.GetProcess(id).Done():
				return nil
			default:
				return fmt.Errorf("%s still runs, expected it to exit", id)
			}
		})
	}
	// The gateway's periodic refresh of the topology takes a minute.
	const timeout = 20 * time.Second
	start := time.Now()
	meshtest.WaitUntil(t, listEvidence)
	if elapsed := time.Since(start); elapsed > timeout {
		t.Fatalf("ListEvidence failed for %s after the retirement, expected at most %s", elapsed, timeout)
	}
}
