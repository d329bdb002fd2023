package gateway

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestGatewayIsNotServingFromARollbackUntilTheRestore(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee, conn := mesh.RegisterCommittee("eur"), dialGateway(t, startGateway(t, mesh))
	waitForReason := func(signed *certificate.Certificate, expected qcmeshv1.Reason) {
		meshtest.WaitUntil(t, func() error {
			response, err := callVerify(t, conn, signed)
			if err == nil && response.Reason != expected {
				return fmt.Errorf("the reason is %s, expected %s", response.Reason, expected)
			}
			return err
		})
	}
	checkHealth := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) error {
		response, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), new(grpc_health_v1.HealthCheckRequest))
		if err == nil && response.Status != expected {
			return fmt.Errorf("the status is %s, expected %s", response.Status, expected)
		}
		return err
	}
	copyMachines := func(target, source string) {
		mesh.KillNodes(owners...)
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(target, source))
		mesh.StartNodes(owners...)
	}
	machines, images := filepath.Join(mesh.Directory, "nodes"), filepath.Join(t.TempDir(), "images")
	copyMachines(images, machines)
	waitForReason(meshtest.SignFirst(committee, 1), qcmeshv1.Reason_REASON_QUORUM_MET)
	copyMachines(machines, images)
	waitForReason(meshtest.SignFirst(committee, 2), qcmeshv1.Reason_REASON_ROLLBACK_DETECTED)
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
