package isolation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// maxHoldLatency is the API's bound on a request without a deadline.
const maxHoldLatency = 2 * time.Second

func TestHoldWithoutAMajorityIsTimely(t *testing.T) {
	mesh := meshtest.StartMesh(t, 2*replicas)
	committee := mesh.RegisterCommittee("eur")
	accepted := meshtest.SignFirst(committee, mesh.FindRound(committee, 0))
	mesh.RequireReason(accepted, certificate.ReasonQuorumMet)
	verifier, endpoints := mesh.OpenClient()
	request := &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(accepted)}
	nodes := map[string]int{"an owner": 3, "a verifier that forwards": 9}
	for _, node := range nodes { // The bound excludes the TLS handshake.
		_, err := verifier.Service(endpoints[node]).Verify(t.Context(), request)
		meshtest.RequireNoError(t, err)
	}
	mesh.KillNodes(0, 1, 2)
	for name, node := range nodes {
		start := time.Now()
		response, err := verifier.Service(endpoints[node]).Verify(t.Context(), request)
		elapsed := time.Since(start)
		meshtest.RequireNoError(t, err)
		if response.Verdict != qcmeshv1.Verdict_VERDICT_HOLD || response.Reason != qcmeshv1.Reason_REASON_NO_MAJORITY || elapsed > maxHoldLatency {
			t.Errorf("response of %s after %v is %v, expected REASON_NO_MAJORITY within %v", name, elapsed, response, maxHoldLatency)
		}
	}
}
