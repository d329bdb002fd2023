package transport_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/tlsbuffer"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
)

// pollerServer is a server whose passes the test runs itself.
type pollerServer struct {
	*transport.Poller
	t          *testing.T
	network    *transporttest.Network
	address    string
	protocol   transport.Protocol
	payloads   [][]byte
	closeCount int
}

func startPollerServer(t *testing.T) *pollerServer {
	poller, err := transport.NewPoller(new(tlsbuffer.Lender))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	if err := poller.EnablePauses(); err != nil {
		t.Fatal(err)
	}
	s := &pollerServer{Poller: poller, t: t, protocol: *protocol, network: transporttest.NewNetwork(t, protocol)}
	s.address = s.network.AcceptConnections(func(established *tls.Conn) {
		poller.NewConn(&s.protocol).Serve(t.Context(), established, transporttest.Handler{OnFrame: func(payload []byte) error {
			s.payloads = append(s.payloads, bytes.Clone(payload))
			return nil
		}, OnClose: func(error) { s.closeCount++ }})
	})
	return s
}

// takePayloads polls until count frames have arrived.
func (s *pollerServer) takePayloads(count int) (payloads [][]byte) {
	for len(s.payloads) < count {
		s.Poll(time.Time{})
	}
	payloads, s.payloads = s.payloads, nil
	return payloads
}

func encodeFrame(payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), payload...)
}

func (s *pollerServer) write(conn *tls.Conn, data []byte) {
	if _, err := conn.Write(data); err != nil {
		s.t.Fatal(err)
	}
}

// dial returns a connection of which the server has read one frame.
func (s *pollerServer) dial() *tls.Conn {
	config := s.network.ClientTLS.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{protocol.Name}, true
	conn, err := tls.Dial("tcp", s.address, config)
	if err != nil {
		s.t.Fatal(err)
	}
	s.write(conn, encodeFrame(nil))
	s.takePayloads(1)
	return conn
}

func TestPassReadsABoundedPartOfEachConnection(t *testing.T) {
	const frameBytes, frameCount, maxFramesPerPass = 1 << 10, 60, 32 + 16 // One read, and an incomplete record.
	server := startPollerServer(t)
	bulk, other := server.dial(), server.dial()
	defer bulk.Close()
	defer other.Close()
	server.write(bulk, bytes.Repeat(encodeFrame(make([]byte, frameBytes)), frameCount))
	server.write(other, encodeFrame([]byte("other")))
	for remaining := frameCount + 1; remaining > 0; {
		count := len(server.takePayloads(1))
		if count > maxFramesPerPass+1 {
			t.Fatalf("one pass handled %d frames, expected at most %d", count, maxFramesPerPass+1)
		}
		remaining -= count
	}
}

func TestInterleavedIncompleteRecordsStayApart(t *testing.T) {
	server := startPollerServer(t)
	conns := []*tls.Conn{server.dial(), server.dial(), server.dial()}
	const frameBytes = 50_000 // The first read ends inside the second record.
	for index, conn := range conns {
		defer conn.Close()
		server.write(conn, encodeFrame(bytes.Repeat([]byte{byte(index)}, frameBytes)))
	}
	isSeen := make(map[byte]bool)
	for _, payload := range server.takePayloads(len(conns)) {
		if isSeen[payload[0]] || bytes.Count(payload, payload[:1]) != frameBytes {
			t.Fatalf("the frame that starts with %d is repeated or has other bytes", payload[0])
		}
		isSeen[payload[0]] = true
	}
}

func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its buffers through one collection.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestIdleConnectionHasNoGoroutineOrBuffer(t *testing.T) {
	const connCount, maxBytesPerConn = 200, 7 << 10
	server := startPollerServer(t)
	server.dial().Close() // The first handshake initializes tables.
	bytesBefore, goroutinesBefore := measureLiveBytes(), runtime.NumGoroutine()
	for range connCount {
		conn := server.dial()
		server.write(conn, encodeFrame(make([]byte, 40_000)))
		server.takePayloads(1)
		defer conn.NetConn().Close() // This keeps the socket, and not the client's TLS state.
	}
	if actual := (measureLiveBytes() - bytesBefore) / connCount; actual > maxBytesPerConn {
		t.Errorf("an idle connection takes %d bytes, expected at most %d", actual, maxBytesPerConn)
	} else {
		t.Logf("an idle connection takes %d bytes", actual)
	}
	if added := runtime.NumGoroutine() - goroutinesBefore; added > connCount/10 {
		t.Errorf("%d idle connections added %d goroutines, expected none of their own", connCount, added)
	}
}

func TestPollReturnsAtItsDeadline(t *testing.T) {
	server := startPollerServer(t)
	server.Wake()
	server.Poll(time.Now().Add(time.Hour))
	start := time.Now()
	const timeout = 20 * time.Millisecond
	server.Poll(start.Add(timeout))
	if elapsed := time.Since(start); elapsed < timeout {
		t.Errorf("Poll returned after %v without an event, expected %v", elapsed, timeout)
	}
}

func TestBusyPollerOnOneThreadLetsOtherConnectionsRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	server := startPollerServer(t)
	var isConnected atomic.Bool
	go func() {
		// Both ends of this handshake wait in Go's network poller.
		transport.NewConn(protocol).Dial(t.Context(), server.address, server.network.ClientTLS, transporttest.Handler{})
		isConnected.Store(true)
	}()
	for deadline := time.Now().Add(time.Minute); !isConnected.Load(); {
		if time.Now().After(deadline) {
			t.Fatal("the handshake has not ended after a minute of passes")
		}
		server.Wake()
		server.Poll(time.Time{})
	}
}

// A Poller that has been busy must not miss an event that arrives just before it parks.
func TestNoEventIsLostAfterABusyPeriod(t *testing.T) {
	for _, threadCount := range []int{1, 4} {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadCount))
		server := startPollerServer(t)
		conn := server.dial()
		defer conn.Close()
		for range 100 {
			time.Sleep(2 * time.Millisecond) // To the poller this is work.
			server.write(conn, encodeFrame(nil))
			server.takePayloads(1)
			go server.Wake()
			server.Poll(time.Time{})
		}
	}
}

func TestPauseDelaysConnectionsButNotWake(t *testing.T) {
	server := startPollerServer(t)
	conn := server.dial()
	defer conn.Close()
	start := time.Now()
	server.write(conn, encodeFrame(nil))
	server.takePayloads(1)
	server.write(conn, encodeFrame(nil))
	for range 100 {
		server.Wake()
		if server.PollWithInterval(time.Time{}, time.Hour); len(server.payloads) > 0 {
			t.Fatal("a frame was read during the pause")
		}
	}
	const interval = 50 * time.Millisecond
	for len(server.payloads) == 0 {
		server.PollWithInterval(time.Time{}, interval)
	}
	if elapsed := time.Since(start); elapsed < interval-time.Millisecond {
		t.Errorf("the frame was read after %v, expected at least %v", elapsed, interval)
	}
}

func TestUnreadInputPreventsAPause(t *testing.T) {
	server := startPollerServer(t)
	conn := server.dial()
	defer conn.Close()
	server.protocol.MaxReadBytes = 100
	server.write(conn, encodeFrame(make([]byte, 1000))) // It arrives in one packet.
	for !server.HasUnreadInput() && len(server.payloads) == 0 {
		server.Poll(time.Time{})
	}
	for range 100 {
		server.Wake()
		server.PollWithInterval(time.Time{}, time.Hour)
	}
	if len(server.payloads) != 1 {
		t.Errorf("%d frames were read, expected 1", len(server.payloads))
	}
}
