// Package verdicts tests the API and its verdicts on meshes of real processes.
package verdicts

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

// testMesh is a mesh with one client. Its methods end the test on failure.
type testMesh struct {
	*meshtest.Mesh
	t         *testing.T
	client    *client.Client
	http      *http.Client
	endpoints []string
	nodes     []topology.NodeID
}

func startMesh(t *testing.T, nodeCount int) *testMesh {
	t.Helper()
	return connectToMesh(t, meshtest.StartMesh(t, nodeCount))
}

func connectToMesh(t *testing.T, started *meshtest.Mesh) *testMesh {
	t.Helper()
	mesh := &testMesh{Mesh: started, t: t}
	mesh.client, mesh.endpoints = mesh.OpenClient()
	mesh.http = newHTTPClient(t, mesh.getClientDirectory())
	for node := range topology.NodeID(len(mesh.endpoints)) {
		mesh.nodes = append(mesh.nodes, node)
	}
	return mesh
}

func (m *testMesh) getService(node topology.NodeID) qcmeshv1connect.VerifierServiceClient {
	return m.client.Service(m.endpoints[node])
}

func (m *testMesh) getClientDirectory() string { return meshdirectory.GetClientDirectory(m.Directory) }

// verifyFunc makes one attempt at one verifier.
type verifyFunc func(*certificate.Certificate) (*certificate.Result, error)

// retryHolds repeats verify, as a payment service must, until it accepts or refuses.
func retryHolds(t *testing.T, verify verifyFunc, signed *certificate.Certificate) (result *certificate.Result) {
	t.Helper()
	meshtest.WaitUntil(t, func() (err error) {
		if result, err = verify(signed); err == nil && result.Verdict == certificate.VerdictHold {
			return fmt.Errorf("%s is on hold for reason %s", signed.Key, result.Reason)
		}
		return err
	})
	return result
}

// requireDecision checks node's first answer that is not a hold.
func (m *testMesh) requireDecision(node topology.NodeID, signed *certificate.Certificate, reason certificate.Reason, weight int) *certificate.Result {
	m.t.Helper()
	result := retryHolds(m.t, connectGoClient(m.t, m, node), signed)
	requireResult(m.t, result, reason, weight)
	return result
}

func requireResult(t *testing.T, result *certificate.Result, reason certificate.Reason, weight int) {
	t.Helper()
	verdict := certificate.VerdictRefuse
	if reason == certificate.ReasonQuorumMet {
		verdict = certificate.VerdictAccept
	}
	if result.Verdict != verdict || result.Reason != reason || result.Weight != weight || result.Threshold != demo.Threshold {
		t.Fatalf("result is %+v, expected %s (%s) with weight %d of %d", result, verdict, reason, weight, demo.Threshold)
	}
}

// requireHold checks node's first answer.
func (m *testMesh) requireHold(node topology.NodeID, signed *certificate.Certificate, reason certificate.Reason) {
	m.t.Helper()
	var result *certificate.Result
	meshtest.WaitUntil(m.t, func() (err error) {
		result, err = m.client.VerifyAt(m.t.Context(), m.endpoints[node], signed)
		return err
	})
	m.requireHoldResult(node, result, reason)
}

// waitForHold checks node's first answer other than a slow no_majority, which a loaded machine can cause.
// Package isolation, which runs alone, checks the very first answer in each of these cases.
func (m *testMesh) waitForHold(node topology.NodeID, signed *certificate.Certificate, reason certificate.Reason) {
	m.t.Helper()
	var result *certificate.Result
	meshtest.WaitUntil(m.t, func() (err error) {
		start := time.Now()
		result, err = m.client.VerifyAt(m.t.Context(), m.endpoints[node], signed)
		if err == nil && result.Reason == certificate.ReasonNoMajority && time.Since(start) >= time.Second {
			return fmt.Errorf("reason is %s after %v, expected %s", result.Reason, time.Since(start), reason)
		}
		return err
	})
	m.requireHoldResult(node, result, reason)
}

func (m *testMesh) requireHoldResult(node topology.NodeID, result *certificate.Result, reason certificate.Reason) {
	m.t.Helper()
	if result.Verdict != certificate.VerdictHold || result.Reason != reason || result.RetryAfter <= 0 {
		m.t.Fatalf("result of %s is %+v, expected hold (%s) with a retry delay", node, result, reason)
	}
}

// requireConflictRefused checks that node knows of the accepted SignFirst certificate.
func (m *testMesh) requireConflictRefused(node topology.NodeID, committee *demo.Committee, round uint64) *certificate.Result {
	m.t.Helper()
	result := retryHolds(m.t, connectGoClient(m.t, m, node), meshtest.SignConflict(committee, round))
	meshtest.RequireConflictRefusal(m.t, result, committee, round)
	requireResult(m.t, result, result.Reason, 4)
	return result
}

func (m *testMesh) getRecord(node topology.NodeID, key certificate.Key) (record *qcmeshv1.GetRecordResponse) {
	m.t.Helper()
	meshtest.WaitUntil(m.t, func() (err error) {
		record, err = m.getService(node).GetRecord(m.t.Context(), &qcmeshv1.GetRecordRequest{Committee: key.Committee, Epoch: key.Epoch, Round: key.Round})
		return err
	})
	return record
}

func (m *testMesh) listEvidence(node topology.NodeID, pageToken string) (page *qcmeshv1.ListEvidenceResponse) {
	m.t.Helper()
	meshtest.WaitUntil(m.t, func() (err error) {
		page, err = m.getService(node).ListEvidence(m.t.Context(), &qcmeshv1.ListEvidenceRequest{PageToken: pageToken})
		return err
	})
	return page
}

// registerSameMembers registers another committee of committee's members.
func (m *testMesh) registerSameMembers(committee *demo.Committee, name string) *demo.Committee {
	m.t.Helper()
	update, other := committee.BuildUpdate(), *committee
	update.Committees[0].Name, other.Name = name, name
	m.ApplyUpdate(update)
	return &other
}

func listSignerIDs(result *certificate.Result, statuses ...certificate.SignerStatus) (ids []string) {
	for _, signer := range result.Signers {
		if slices.Contains(statuses, signer.Status) {
			ids = append(ids, signer.ID)
		}
	}
	return ids
}

// listSharedIDs returns the members that sign both SignFirst and SignConflict.
func listSharedIDs(committee *demo.Committee) []string {
	return []string{committee.GetMemberID(4), committee.GetMemberID(5), committee.GetMemberID(6)}
}

func requireCode(t *testing.T, err error, code connect.Code, fragment string) {
	t.Helper()
	if connect.CodeOf(err) != code || !strings.Contains(fmt.Sprint(err), fragment) {
		t.Fatalf("error is %v, expected code %s and %q", err, code, fragment)
	}
}
