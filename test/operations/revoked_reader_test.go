package operations

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// The calls arrive before the node has the revocation, and can be answered only after it has reached other nodes.
func TestRevokedIdentityGetsNoVerdictOrDataFromAnOldDisk(t *testing.T) {
	t.Parallel()
	for name, isActiveFirst := range map[string]bool{"recovering": false, "active": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			callOldDiskAsRevokedIdentity(t, isActiveFirst)
		})
	}
}

// With isActiveFirst, the node recovers before group 0 answers its lookups, so it could coordinate the certificates itself.
func callOldDiskAsRevokedIdentity(t *testing.T, isActiveFirst bool) {
	const staleNode topology.NodeID = 9
	mesh, directory := meshtest.StartMesh(t, 10), t.TempDir()
	older := mesh.RegisterCommittee("eur")
	olderKey := meshtest.SignFirst(older, mesh.FindRound(older, 1)).Key
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank-7/payments", "--output", directory)
	rollBack := mesh.BackUpDisks(staleNode)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "bank-7/payments")
	newer := mesh.RegisterCommittee("usd")
	signed := meshtest.SignFirst(newer, mesh.FindRound(newer, 1))
	for id := range staleNode {
		mesh.GetProcess(id).Pause()
	}
	rollBack()

	revoked, endpoints := meshtest.OpenClient(t, directory)
	service, ctx := revoked.Service(endpoints[staleNode]), meshtest.NewContext(t)
	meshtest.WaitUntil(t, func() error {
		_, err := service.GetStatus(ctx, &qcmeshv1.GetStatusRequest{})
		return err
	})
	readRecord := func(key certificate.Key) (isServed bool) {
		_, err := service.GetRecord(ctx, &qcmeshv1.GetRecordRequest{Committee: key.Committee, Epoch: key.Epoch, Round: key.Round})
		return err == nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for name, sendCall := range map[string]func() (isServed bool){
		"GetRecord of a known epoch":    func() bool { return readRecord(olderKey) },
		"GetRecord of an unknown epoch": func() bool { return readRecord(signed.Key) },
		"GetTopology": func() bool {
			_, err := service.GetTopology(ctx, &qcmeshv1.GetTopologyRequest{})
			return err == nil
		},
		"ListEvidence": func() bool {
			_, err := service.ListEvidence(ctx, &qcmeshv1.ListEvidenceRequest{})
			return err == nil
		},
		"Verify": func() bool {
			response, err := service.Verify(ctx, &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed)})
			return err == nil && response.Verdict != qcmeshv1.Verdict_VERDICT_HOLD
		},
		"VerifyAt": func() bool {
			result, err := revoked.VerifyAt(ctx, endpoints[staleNode], signed)
			return err == nil && result.Verdict != certificate.VerdictHold
		},
	} {
		calls.Go(func() {
			if sendCall() {
				t.Errorf("%s succeeded for a revoked identity", name)
			}
		})
	}
	time.Sleep(100 * time.Millisecond) // for the calls to arrive

	for _, id := range meshtest.ListOwners(1) {
		mesh.GetProcess(id).Signal(syscall.SIGCONT)
	}
	if isActiveFirst {
		meshtest.RequireNoError(t, mesh.WaitUntilReady(ctx, staleNode))
	}
	for _, id := range meshtest.ListOwners(0) {
		mesh.GetProcess(id).Signal(syscall.SIGCONT)
	}
	calls.Wait()
	meshtest.RequireNoError(t, mesh.WaitUntilReady(ctx, staleNode))
	_, err := service.GetStatus(ctx, &qcmeshv1.GetStatusRequest{})
	meshtest.RequireEqual(t, "code of GetStatus", connect.CodeOf(err), connect.CodePermissionDenied)
}
