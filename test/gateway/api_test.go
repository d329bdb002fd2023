package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// waitForReason repeats Verify, as a payment service does after a hold.
func waitForReason(t *testing.T, conn *grpc.ClientConn, signed *certificate.Certificate, expected qcmeshv1.Reason) (response *qcmeshv1.VerifyResponse) {
	t.Helper()
	meshtest.WaitUntil(t, func() (err error) {
		response, err = callVerify(t, conn, signed)
		meshtest.RequireNoError(t, err)
		if response.Verdict == qcmeshv1.Verdict_VERDICT_HOLD && response.Reason != expected {
			return fmt.Errorf("response is %v, expected reason %s", response, expected)
		}
		return nil
	})
	meshtest.RequireEqual(t, "reason", response.Reason, expected)
	return response
}

func waitForUnreachableOwners(t *testing.T, conn *grpc.ClientConn, signed *certificate.Certificate, expected ...string) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		hold := waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_NO_MAJORITY)
		if !slices.Equal(hold.Group.GetUnreachableOwners(), expected) || !strings.Contains(hold.Message, strings.Join(expected, ", ")) {
			return fmt.Errorf("hold is %v, expected the unreachable owners %v", hold, expected)
		}
		return nil
	})
}

func waitForRead(t *testing.T, conn *grpc.ClientConn, procedure string, request, response any) {
	t.Helper()
	meshtest.WaitUntil(t, func() error { return conn.Invoke(t.Context(), procedure, request, response) })
}

func TestAllMethodsWorkWithAPausedAndAKilledVerifier(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("eur")
	mesh.GetProcess(0).Pause()
	mesh.KillNodes(1)
	defer mesh.KillNodes(0)
	conn := dialGateway(t, startGateway(t, mesh))

	accepted := meshtest.SignFirst(committee, 1)
	waitForReason(t, conn, accepted, qcmeshv1.Reason_REASON_QUORUM_MET)
	meshtest.WaitUntil(t, func() error {
		response, err := callVerify(t, conn, meshtest.SignConflict(committee, 1))
		meshtest.RequireNoError(t, err)
		if response.Verdict == qcmeshv1.Verdict_VERDICT_HOLD {
			return fmt.Errorf("response is %v, expected a refusal", response)
		}
		refusal, err := apiconvert.ResultFromProto(response)
		meshtest.RequireNoError(t, err)
		meshtest.RequireConflictRefusal(t, refusal, committee, 1)
		return nil
	})

	var record qcmeshv1.GetRecordResponse
	waitForRead(t, conn, qcmeshv1connect.VerifierServiceGetRecordProcedure, &qcmeshv1.GetRecordRequest{Committee: "eur", Epoch: 1, Round: 1}, &record)
	meshtest.RequireEqual(t, "the record lists the accepted digest", slices.ContainsFunc(record.PossiblyAcceptedDigests, func(digest []byte) bool {
		return certificate.Digest(digest) == accepted.HeadDigest
	}), true)
	meshtest.WaitUntil(t, func() error {
		var page qcmeshv1.ListEvidenceResponse
		waitForRead(t, conn, qcmeshv1connect.VerifierServiceListEvidenceProcedure, new(qcmeshv1.ListEvidenceRequest), &page)
		if len(page.Evidence) != 3 {
			return fmt.Errorf("%d proofs, expected 3", len(page.Evidence))
		}
		return nil
	})
	var topology qcmeshv1.GetTopologyResponse
	waitForRead(t, conn, qcmeshv1connect.VerifierServiceGetTopologyProcedure, new(qcmeshv1.GetTopologyRequest), &topology)
	meshtest.RequireEqual(t, "node count", len(topology.Nodes), 6)
	var verifier qcmeshv1.GetStatusResponse
	waitForRead(t, conn, qcmeshv1connect.VerifierServiceGetStatusProcedure, new(qcmeshv1.GetStatusRequest), &verifier)
	meshtest.RequireEqual(t, "ready", verifier.Ready, true)
}

func TestStreamAnswersEveryRequestAfterItIsClosed(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("eur")
	conn := dialGateway(t, startGateway(t, mesh))
	// A busy machine may cause holds, so streams are repeated until one has none.
	meshtest.WaitUntil(t, func() error {
		if holdCount := sendAndCloseStream(t, conn, committee); holdCount > 0 {
			return fmt.Errorf("%d requests were held, expected an acceptance for each", holdCount)
		}
		return nil
	})
}

func sendAndCloseStream(t *testing.T, conn *grpc.ClientConn, committee *demo.Committee) (holdCount int) {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := conn.NewStream(meshtest.NewContext(t), description, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	meshtest.RequireNoError(t, err)
	const requestCount = 50
	for id := range uint64(requestCount) {
		request := &qcmeshv1.VerifyStreamRequest{RequestId: id}
		if id > 0 {
			request.Certificate = apiconvert.CertificateToProto(meshtest.SignFirst(committee, id))
		}
		meshtest.RequireNoError(t, stream.SendMsg(request))
	}
	meshtest.RequireNoError(t, stream.CloseSend())
	answered := make(map[uint64]bool)
	for range requestCount {
		var response qcmeshv1.VerifyStreamResponse
		meshtest.RequireNoError(t, stream.RecvMsg(&response))
		answered[response.RequestId] = true
		switch {
		case response.RequestId == 0:
			meshtest.RequireEqual(t, "code without a certificate", response.GetError().GetCode(), "invalid_argument")
		case response.GetResponse().GetVerdict() == qcmeshv1.Verdict_VERDICT_HOLD:
			holdCount++
		default:
			meshtest.RequireEqual(t, "verdict", response.GetResponse().GetVerdict(), qcmeshv1.Verdict_VERDICT_ACCEPT)
		}
	}
	meshtest.RequireEqual(t, "answered request count", len(answered), requestCount)
	meshtest.RequireEqual(t, "end of the stream", stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse)), io.EOF)
	return holdCount
}

func TestErrorsEqualThoseOfAVerifier(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	verifier := &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS, DisableKeepAlives: true}}
	gateway := newHTTPClient(startGateway(t, mesh))
	for _, test := range []struct{ method, body, expectedCode string }{
		{"Verify", `{}`, "invalid_argument"},
		{"Verify", `{"certificate": {"rounds": 1}}`, "invalid_argument"},
		{"Verify", `{"certificate": {"committee": "eur", "headDigest": "AA==", "signatures": [{}]}}`, "invalid_argument"},
		{"Verify", strings.Repeat(" ", 64<<10) + "{}", "resource_exhausted"},
		{"GetRecord", `{"committee": "no spaces"}`, "invalid_argument"},
		{"GetRecord", `{"committee": "unregistered"}`, "not_found"},
		{"ListEvidence", `{"pageToken": "first"}`, "invalid_argument"},
	} {
		meshtest.WaitUntil(t, func() error {
			expected := postJSON(t, verifier, "https://"+config.Endpoints[0], test.method, test.body, nil)
			actual := postJSON(t, gateway, "http://gateway", test.method, test.body, nil)
			if actual.Code == "unavailable" || expected.Code == "unavailable" {
				return errors.New(actual.Message + expected.Message)
			}
			meshtest.RequireEqual(t, "response of "+test.method, actual, expected)
			meshtest.RequireEqual(t, "code of "+test.method, actual.Code, test.expectedCode)
			return nil
		})
	}
}

func TestVerifyHoldsUntilTheMeshReturns(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	conn := dialGateway(t, startGateway(t, mesh))
	unregistered := *signed
	unregistered.Committee = "unregistered"
	waitForReason(t, conn, &unregistered, qcmeshv1.Reason_REASON_UNKNOWN_COMMITTEE)
	mesh.KillNodes(0, 1, 2)
	waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_NO_MAJORITY)
	waitForUnreachableOwners(t, conn, signed, "node-0", "node-1", "node-2")
	mesh.KillNodes(3, 4, 5)
	waitForUnreachableOwners(t, conn, signed, "node-0", "node-1", "node-2", "node-3", "node-4", "node-5")
	if hold := waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_NO_MAJORITY); hold.RetryAfterMs == 0 {
		t.Errorf("hold is %v, expected a retryAfterMs", hold)
	}
	err := conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetStatusProcedure, new(qcmeshv1.GetStatusRequest), new(qcmeshv1.GetStatusResponse))
	meshtest.RequireEqual(t, "code of GetStatus", status.Code(err), codes.Unavailable)
	mesh.StartNodes(mesh.ListOwners(0)...)
	waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
}

func TestRevokedIdentityIsPermissionDenied(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 6), t.TempDir()
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	mesh.RunCommand(0, "identity", "issue", "bank-7/payments", "--output", directory)
	conn := dialGateway(t, meshtest.StartGateway(t, directory, "127.0.0.1:0", "--trust-local-users"))
	waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
	mesh.RunCommand(0, "identity", "revoke", "bank-7/payments")
	meshtest.WaitUntil(t, func() error {
		_, verifyErr := callVerify(t, conn, signed)
		readErr := conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetTopologyProcedure, new(qcmeshv1.GetTopologyRequest), new(qcmeshv1.GetTopologyResponse))
		if status.Code(verifyErr) != codes.PermissionDenied || status.Code(readErr) != codes.PermissionDenied {
			return errors.Join(errors.New("expected PermissionDenied from Verify and GetTopology"), verifyErr, readErr)
		}
		return nil
	})
}

func TestReadsOutliveTheConfiguredVerifier(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	_, endpoints := mesh.OpenClient()
	config, err := json.Marshal(client.Config{Endpoints: endpoints[:1]})
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, os.WriteFile(filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), "config.json"), config, 0o600))
	conn := dialGateway(t, startGateway(t, mesh))
	// The gateway learns the addresses in the background. Node 0 is therefore paused
	// for one attempt at a time, until another verifier has answered in its place.
	seed := mesh.GetProcess(0)
	meshtest.WaitUntil(t, func() error {
		var verifier qcmeshv1.GetStatusResponse
		waitForRead(t, conn, qcmeshv1connect.VerifierServiceGetStatusProcedure, new(qcmeshv1.GetStatusRequest), &verifier)
		seed.Pause()
		defer seed.Signal(syscall.SIGCONT)
		return conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetStatusProcedure, new(qcmeshv1.GetStatusRequest), &verifier)
	})
}
