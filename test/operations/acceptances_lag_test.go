package operations

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/operations/retention"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// laggingTransport changes the scans of some owners, which it names by their endpoints.
type laggingTransport struct {
	http.RoundTripper
	// logSizes has the owners whose registry logs are behind. undated are those that have pruned no record.
	logSizes map[string]uint64
	undated  []string
}

func (l *laggingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != qcmeshv1connect.AdminServiceScanMarksProcedure {
		return l.RoundTripper.RoundTrip(request)
	}
	var scan qcmeshv1.ScanMarksRequest
	body, err := io.ReadAll(request.Body)
	if err = errors.Join(err, request.Body.Close(), proto.Unmarshal(body, &scan)); err != nil {
		return nil, err
	}
	if logSize, isLagging := l.logSizes[request.URL.Host]; isLagging && logSize < scan.MinLogSize {
		return nil, errors.New("the owner lacks registry log entries")
	}
	request = request.Clone(request.Context())
	request.Body = io.NopCloser(bytes.NewReader(body))
	request.Header.Set("Accept-Encoding", "identity")
	response, err := l.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !slices.Contains(l.undated, request.URL.Host) {
		return response, err
	}
	var page qcmeshv1.ScanMarksResponse
	body, err = io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close(), proto.Unmarshal(body, &page)); err != nil {
		return nil, err
	}
	page.PrunedUnixTimeMs = 0
	body, err = proto.Marshal(&page)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, err
}

func TestOwnerThatLagsAPruneDoesNotMakeItsPeriodComplete(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, beforeRelease := mesh.RegisterCommittee("eur"), time.Now()
	signed := meshtest.SignFirst(old, 1)
	mesh.RequireReason(signed, certificate.ReasonQuorumMet)
	mesh.WaitForMarks(signed)
	registerNextEpoch(mesh, old)
	pruneEpoch(mesh, old)
	session := mesh.OpenAdmin()
	pruned, err := session.FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	mesh.RegisterCommittee("usd")
	nodes, transport := session.Addresses.Nodes, &laggingTransport{RoundTripper: session.HTTP.Transport}
	session.HTTP = &http.Client{Transport: transport}
	isIncomplete := func(since time.Time) bool {
		result, err := retention.New(session).WriteAcceptances(t.Context(), retention.AcceptanceQuery{Since: since}, io.Discard)
		meshtest.RequireNoError(t, err)
		return result.Incomplete
	}

	// Of the three owners that had the record, one still lacks the prune's last entry.
	transport.logSizes, transport.undated = map[string]uint64{nodes[0].API: pruned.Size() - 1}, []string{nodes[0].API, nodes[3].API, nodes[4].API}
	meshtest.RequireEqual(t, "whether the period of the pruned release is incomplete", isIncomplete(beforeRelease), true)

	for _, node := range nodes {
		transport.logSizes[node.API] = pruned.Size()
	}
	transport.undated = nil
	meshtest.RequireEqual(t, "whether a later period is incomplete while the owners lack only later entries", isIncomplete(time.Now().Add(time.Hour)), false)

	request := &qcmeshv1.ScanMarksRequest{MinLogSize: math.MaxUint64, EpochRanges: []*qcmeshv1.EpochRange{reports.NewUnusedRange()}}
	_, err = mesh.OpenAdminService(1).ScanMarks(meshtest.NewContext(t), request)
	meshtest.RequireEqual(t, "the code of a scan for entries that no read of the log brings", connect.CodeOf(err), connect.CodeUnavailable)
}
