package gateway

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestGatewayPrechecksAndLeavesInvalidSignaturesToTheOwners(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("eur")
	conn, url, round := dialGateway(t, startGateway(t, mesh)), "http://"+mesh.LoadNode(0).Listen.Metrics+"/metrics", uint64(0)
	meshtest.WaitUntil(t, func() error {
		round++
		_, err := callVerify(t, conn, meshtest.SignFirst(committee, round))
		meshtest.RequireNoError(t, err)
		response, err := http.Get(url)
		meshtest.RequireNoError(t, err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		if err == nil && strings.Contains(string(page), "\nqcmesh_votes_unchecked_total 0\n") {
			return errors.New("node-0 has checked every certificate")
		}
		return err
	})

	invalid := meshtest.SignFirst(committee, round+1)
	invalid.Signatures[6].Signature[0] ^= 1
	meshtest.WaitUntil(t, func() error {
		response, err := callVerify(t, conn, invalid)
		if meshtest.RequireNoError(t, err); response.Verdict == qcmeshv1.Verdict_VERDICT_HOLD {
			return errors.New("the certificate is held")
		}
		meshtest.RequireEqual(t, "reason", response.Reason, qcmeshv1.Reason_REASON_BELOW_THRESHOLD)
		return nil
	})
	waitForPage(t, url, http.StatusOK, "\nqcmesh_forging_clients 0\n")
}
