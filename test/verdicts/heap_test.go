package verdicts

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"regexp"
	"strconv"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// fetchHeapProfile makes node-0 collect its garbage, and returns its heap profile as text.
func fetchHeapProfile(t *testing.T, mesh *testMesh) []byte {
	t.Helper()
	client := newHTTPClient(t, meshdirectory.GetAdminDirectory(mesh.Directory))
	defer client.CloseIdleConnections()
	response, err := client.Get("https://" + mesh.endpoints[0] + "/debug/pprof/heap?gc=1&debug=1")
	meshtest.RequireNoError(t, err)
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	meshtest.RequireNoError(t, err)
	return profile
}

// measureLiveHeap returns the bytes of node-0's heap after two collections. A sync.Pool keeps its buffers through one.
func measureLiveHeap(t *testing.T, mesh *testMesh) int {
	t.Helper()
	fetchHeapProfile(t, mesh)
	// The handler reads HeapAlloc directly after the collection, before it builds the profile.
	liveBytes, err := strconv.Atoi(string(regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(fetchHeapProfile(t, mesh))[1]))
	meshtest.RequireNoError(t, err)
	return liveBytes
}

func exchangeFrame(t *testing.T, conn *tls.Conn, payload []byte) {
	t.Helper()
	writeFrame(t, conn, len(payload), payload)
	var length uint32
	meshtest.RequireNoError(t, binary.Read(conn, binary.LittleEndian, &length))
	_, err := io.CopyN(io.Discard, conn, int64(length))
	meshtest.RequireNoError(t, err)
}

func TestSignaturesOfARejectedFrameAreNotRetained(t *testing.T) {
	t.Parallel()
	const frameCount, signatureCount, signatureBytes = 128, 600, 96
	mesh := startMesh(t, 5)
	valid := meshtest.SignFirst(mesh.RegisterCommittee("retention"), 1)
	invalid := *valid
	invalid.Signatures = make([]certificate.Signature, signatureCount)
	requireNoRetention := func(t *testing.T, sendFrames func()) {
		t.Helper()
		initialBytes := measureLiveHeap(t, mesh)
		sendFrames()
		if actual, limit := (measureLiveHeap(t, mesh)-initialBytes)/frameCount, signatureCount*signatureBytes/2; actual > limit {
			t.Errorf("the heap grew by %d bytes per rejected frame, expected at most %d", actual, limit)
		}
	}

	t.Run("by an idle connection", func(t *testing.T) {
		var conns []*tls.Conn
		for range frameCount {
			conn := dialFramed(t, mesh.endpoints[0], clientwire.VerifyProtocol, mesh.getClientDirectory())
			exchangeFrame(t, conn, new(codec.Coder).Append(nil, &clientwire.Request{Certificate: new(certificate.Certificate)}))
			conns = append(conns, conn)
		}
		requireNoRetention(t, func() {
			for _, conn := range conns {
				exchangeFrame(t, conn, new(codec.Coder).Append(nil, &clientwire.Request{Certificate: &invalid}))
			}
		})
	})
	t.Run("by the next request for a vote", func(t *testing.T) {
		// Without a majority, a request for an unregistered epoch stays open.
		mesh.KillNodes(2, 3, 4)
		request := &clientwire.VoteRequest{Certificate: *valid}
		request.Certificate.Epoch++
		payload := clientwire.Append(new(codec.Coder), nil, request)
		conn := dialFramed(t, mesh.endpoints[0], clientwire.VoteProtocol, mesh.getClientDirectory())
		requireNoRetention(t, func() {
			for range frameCount {
				exchangeFrame(t, conn, clientwire.Append(new(codec.Coder), nil, &clientwire.VoteRequest{Certificate: invalid}))
				writeFrame(t, conn, len(payload), payload)
			}
		})
	})
}
