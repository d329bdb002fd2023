// Package markscantest has fake owners that serve marks to tests.
package markscantest

import (
	"bytes"
	"crypto/tls"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Owner serves ScanMarks from encoded pages.
type Owner struct {
	// pages has nil for a page that fails.
	Pages [][]byte
	// IsPaused makes every request wait for its cancellation.
	IsPaused                 bool
	RequestCount, RangeCount atomic.Int64
}

// EncodePages returns pageCount pages that are linked by their tokens.
func EncodePages(t testing.TB, pageCount int, buildPage func(index int) *qcmeshv1.ScanMarksResponse) (pages [][]byte) {
	for index := range pageCount {
		page := buildPage(index)
		if index+1 < pageCount {
			page.NextPageToken = strconv.Itoa(index + 1)
		}
		page.UnixTimeMs = time.Now().UnixMilli()
		encoded, err := proto.Marshal(page)
		require.NoError(t, err)
		pages = append(pages, encoded)
	}
	return pages
}

func (o *Owner) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request qcmeshv1.ScanMarksRequest
	body, err := io.ReadAll(r.Body)
	if o.IsPaused {
		<-r.Context().Done()
	}
	if err == nil {
		err = proto.Unmarshal(body, &request)
	}
	o.RequestCount.Add(1)
	o.RangeCount.Add(int64(len(request.EpochRanges)))
	index, _ := strconv.Atoi(request.PageToken) // An empty token selects page 0.
	if err != nil || index >= len(o.Pages) || o.Pages[index] == nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/proto")
	_, _ = w.Write(o.Pages[index]) // The client may have cancelled.
}

// StartOwners returns a connection to groupCount groups, each of which has the same owners.
func StartOwners(t testing.TB, groupCount int, owners ...*Owner) *connection.Connection {
	var addresses []topology.Address
	directory := t.TempDir()
	require.NoError(t, meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: meshdirectory.DefaultReplicas}))
	nodeDirectory := config.GetNodeDirectory(directory, 0)
	identity, err := tls.LoadX509KeyPair(filepath.Join(nodeDirectory, credentials.CertificateFile), filepath.Join(nodeDirectory, credentials.KeyFile))
	require.NoError(t, err)
	administrator, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(directory))
	require.NoError(t, err)
	for index := range groupCount * len(owners) {
		server := httptest.NewUnstartedServer(owners[index%len(owners)])
		server.EnableHTTP2 = true
		server.TLS = &tls.Config{Certificates: []tls.Certificate{identity}}
		server.Config.ErrorLog = log.New(io.Discard, "", 0) // A scan cancels the handshakes that it does not need.
		server.StartTLS()
		t.Cleanup(server.Close)
		addresses = append(addresses, topology.Address{API: server.Listener.Addr().String()})
	}
	c := connection.New(topology.Layout{Replicas: len(owners)}, addresses)
	c.Timeout = time.Minute
	c.UseCredentials(administrator)
	return c
}

// AnyEpochRequest selects the epochs of all fake marks.
var AnyEpochRequest = &qcmeshv1.ScanMarksRequest{EpochRanges: []*qcmeshv1.EpochRange{{LastId: 1000}}}

// DrawMarks returns marks of three epochs, with about three for each digest. Their times are distinct.
func DrawMarks(count int) (marks []*qcmeshv1.EpochMark) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, unixMilli := range random.Perm(count) {
		marks = append(marks, &qcmeshv1.EpochMark{
			EpochId: random.Uint32N(3), Round: -random.Uint64N(uint64(count / 18)), HeadDigest: bytes.Repeat([]byte{byte(random.IntN(2))}, 32),
			MemberBits: 1 + random.Uint32N(1<<11-1), UnixTimeMs: 1.8e12 + int64(unixMilli), Client: []string{"", "bank/payments", "<\"\u2028\n"}[random.IntN(3)],
		})
	}
	return marks
}

// NewOwner returns an owner that serves marks in pageCount pages.
func NewOwner(t *testing.T, marks []*qcmeshv1.EpochMark, pageCount int) *Owner {
	return &Owner{Pages: EncodePages(t, pageCount, func(index int) *qcmeshv1.ScanMarksResponse {
		return &qcmeshv1.ScanMarksResponse{EpochMarks: marks[index*len(marks)/pageCount : (index+1)*len(marks)/pageCount]}
	})}
}

// BenchmarkPageLength is the number of marks or summaries in a page of a real owner.
const BenchmarkPageLength = 8 << 10
