// Package receipts tests receipts from request to offline check, on meshes of real processes.
package receipts

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
	"github.com/wilhaven/qcmesh/receipt"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

func getCAPath(mesh *meshtest.Mesh) string {
	return filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), "ca.pem")
}

func loadClientConfig(t *testing.T, mesh *meshtest.Mesh) client.Config {
	t.Helper()
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	return config
}

// checkReceipt returns an error unless result has a valid receipt for all signers of signed.
func checkReceipt(mesh *meshtest.Mesh, result *certificate.Result, signed *certificate.Certificate) error {
	checker, err := receipt.LoadChecker(getCAPath(mesh))
	if err != nil {
		return err
	}
	r := result.Receipt
	if err := checker.Check(r); err != nil {
		return fmt.Errorf("%s (%s): %w", result.Verdict, result.Reason, err)
	}
	earliest, _ := r.Times()
	if r.Key != signed.Key || r.HeadDigest != signed.HeadDigest || len(r.Signers) != len(signed.Signatures) || len(r.Signatures) != len(r.Signers) ||
		r.Mesh != meshdirectory.DefaultMesh || r.Client != "client" || time.Since(earliest).Abs() > meshtest.Timeout {
		return fmt.Errorf("receipt is %+v at %v, expected one of identity client for %+v", r.Acceptance, earliest, signed)
	}
	return nil
}

func requestReceipt(t *testing.T, mesh *meshtest.Mesh, verifier *client.Client, signed *certificate.Certificate) *certificate.Receipt {
	t.Helper()
	result, err := verifier.VerifyWithReceipt(meshtest.NewContext(t), signed)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, checkReceipt(mesh, result, signed))
	return result.Receipt
}

func TestGoClientGetsReceiptsInBothModesWithTwoOwnersDown(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{5, 6} {
		t.Run(fmt.Sprint(replicas, " owners"), func(t *testing.T) { checkReceiptsWithTwoOwnersDown(t, replicas) })
	}
}

func checkReceiptsWithTwoOwnersDown(t *testing.T, replicas int) {
	const roundCount = 300
	mesh := meshtest.StartMesh(t, replicas)
	committee := mesh.RegisterCommittee("eur")
	mesh.GetProcess(0).Pause()
	defer mesh.KillNodes(0)
	mesh.KillNodes(3)
	for index, isCoordinated := range []bool{false, true} {
		config := loadClientConfig(t, mesh)
		config.Coordinated = isCoordinated
		verifier, err := client.New(config)
		meshtest.RequireNoError(t, err)
		defer verifier.Close()
		// Concurrent requests share batches, so their paths are not empty.
		calls, ctx := errgroup.WithContext(meshtest.NewContext(t))
		calls.SetLimit(50)
		for round := range uint64(roundCount) {
			calls.Go(func() error {
				signed := meshtest.SignFirst(committee, uint64(index)*roundCount+round)
				result, err := verifier.VerifyWithReceipt(ctx, signed)
				if err != nil {
					return err
				}
				return checkReceipt(mesh, result, signed)
			})
		}
		meshtest.RequireNoError(t, calls.Wait())

		refusal, err := verifier.VerifyWithReceipt(meshtest.NewContext(t), committee.SignRelease(2*roundCount, "release", 0, 6))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "verdict", refusal.Verdict, certificate.VerdictRefuse)
		meshtest.RequireEqual(t, "receipt of a refusal", refusal.Receipt, nil)
	}
	meshtest.RequireEqual(t, "receipt without a request", mesh.RequireReason(meshtest.SignFirst(committee, 0), certificate.ReasonQuorumMet).Receipt, nil)
}

func invokeUnary(t *testing.T, conn *grpc.ClientConn, message *qcmeshv1.Certificate, includeReceipt bool) *qcmeshv1.VerifyResponse {
	response, request := new(qcmeshv1.VerifyResponse), &qcmeshv1.VerifyRequest{Certificate: message, IncludeReceipt: includeReceipt}
	meshtest.RequireNoError(t, conn.Invoke(meshtest.NewContext(t), qcmeshv1connect.VerifierServiceVerifyProcedure, request, response))
	return response
}

func invokeStream(t *testing.T, conn *grpc.ClientConn, message *qcmeshv1.Certificate, includeReceipt bool) *qcmeshv1.VerifyResponse {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := conn.NewStream(meshtest.NewContext(t), description, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, stream.SendMsg(&qcmeshv1.VerifyStreamRequest{Certificate: message, IncludeReceipt: includeReceipt}))
	meshtest.RequireNoError(t, stream.CloseSend())
	var response qcmeshv1.VerifyStreamResponse
	meshtest.RequireNoError(t, stream.RecvMsg(&response))
	return response.GetResponse()
}

func TestOwnersOtherVerifiersAndTheGatewayReturnReceiptsOverGRPC(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 12)
	committee, config := mesh.RegisterCommittee("eur"), loadClientConfig(t, mesh)
	signed := meshtest.SignFirst(committee, mesh.FindRound(committee, 1))
	gateway := meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t))
	for target, security := range map[string]credentials.TransportCredentials{
		config.Endpoints[0]: credentials.NewTLS(config.TLS), config.Endpoints[7]: credentials.NewTLS(config.TLS),
		"unix:" + gateway.Address: insecure.NewCredentials(),
	} {
		conn, err := grpc.NewClient(target, grpc.WithTransportCredentials(security))
		meshtest.RequireNoError(t, err)
		defer conn.Close()
		for _, invoke := range []func(*testing.T, *grpc.ClientConn, *qcmeshv1.Certificate, bool) *qcmeshv1.VerifyResponse{invokeUnary, invokeStream} {
			var result *certificate.Result
			meshtest.WaitUntil(t, func() error {
				result, err = apiconvert.ResultFromProto(invoke(t, conn, apiconvert.CertificateToProto(signed), true))
				meshtest.RequireNoError(t, err)
				if result.Verdict == certificate.VerdictHold {
					return fmt.Errorf("%s holds for reason %s", target, result.Reason)
				}
				return nil
			})
			meshtest.RequireNoError(t, checkReceipt(mesh, result, signed))
			meshtest.RequireEqual(t, "receipt without a request", invoke(t, conn, apiconvert.CertificateToProto(signed), false).Receipt, nil)
		}
	}
}

func TestOpenConnectionsCarryARenewedCertificate(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	verifier, _ := mesh.OpenClient()
	mesh.KillNodes(3, 4)
	before := requestReceipt(t, mesh, verifier, signed)
	mesh.RunCommand(exitSuccess, "identity", "renew")
	meshtest.WaitUntil(t, func() error {
		for index, vote := range requestReceipt(t, mesh, verifier, signed).Votes {
			if bytes.Equal(vote.NodeCertificate, before.Votes[index].NodeCertificate) {
				return fmt.Errorf("node-%d still signs with its old certificate", vote.Node)
			}
		}
		return nil
	})
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	return string(content)
}
