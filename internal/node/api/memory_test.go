package api

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }

func (pipeListener) Addr() net.Addr { return new(net.UnixAddr) }

const (
	unknownFrameType = 0xff
	// listServicesEnvelope is a gRPC message for the reflection service. It starts every body.
	listServicesEnvelope = "\x00\x00\x00\x00\x02\x3a\x00"
)

// rawClient is an HTTP/2 connection that grants no flow-control window for responses.
type rawClient struct {
	*http2.Framer
	conn net.Conn
}

// startRawServer is startPipeServer for raw clients.
func startRawServer(t *testing.T) (caller *Caller, dial func() rawClient) {
	caller, dialPipe := startPipeServer(t, qcmeshv1connect.UnimplementedVerifierServiceHandler{})
	return caller, func() rawClient {
		conn := dialPipe()
		t.Cleanup(func() { conn.Close() })
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_, _ = io.WriteString(conn, http2.ClientPreface)
		client := rawClient{http2.NewFramer(conn, nil), conn}
		_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		_ = client.WriteRawFrame(unknownFrameType, 0, 0, make([]byte, maxFrameBytes)) // allocates the connection's buffer
		return client
	}
}

// rawRequest is a request whose body never ends, unless it is empty.
type rawRequest struct {
	method, path string
	field        hpack.HeaderField
	bodyBytes    int
}

func (c rawClient) send(streamID uint32, request rawRequest) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", request.method}, {":scheme", "http"}, {":path", request.path}, {request.field.Name, request.field.Value}, {"content-type", "application/proto"},
	} {
		if field[0] != "" {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
		}
	}
	err := c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndStream: request.bodyBytes == 0, EndHeaders: true})
	body := make([]byte, request.bodyBytes)
	copy(body, listServicesEnvelope)
	for frame := range slices.Chunk(body, maxFrameBytes) {
		err = errors.Join(err, c.WriteData(streamID, false, frame))
	}
	return err
}

// drainGoroutineCaches keeps the stacks of ended goroutines out of the first measurement. The runtime caches up to
// 64 of them per P, and a request that reuses one would seem to have no stack. Blocked goroutines empty that cache.
func drainGoroutineCaches(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
	for range 64 {
		go func() { <-t.Context().Done() }()
	}
}

// measureLiveBytes returns the size of the heap and the stacks, as a build without the race detector has them.
func measureLiveBytes() int {
	time.Sleep(time.Second) // a rejection pauses the connection
	runtime.GC()
	runtime.GC() // a sync.Pool keeps its buffers through one collection
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	if meshtest.IsRaceBuild() { // The detector's larger frames and stack guard double a handler's stack.
		stats.StackInuse /= 2
	}
	return int(stats.HeapAlloc + stats.StackInuse)
}

func getChargedBytes(caller *Caller) int {
	return caller.GetHeld(admission.Memory) + callMemoryBytes*caller.GetHeld(admission.Rejections) + residentPerLiveByte*caller.GetHeld(admission.UnreadBodies)
}

var (
	invalidRequest = rawRequest{"POST", "/", hpack.HeaderField{Name: "connection", Value: "close"}, 0}
	// The stream is not read further until its first response is.
	unreadStreamRequest = rawRequest{
		"POST", reflectionPathPrefix + "v1.ServerReflection/ServerReflectionInfo", hpack.HeaderField{Name: "content-type", Value: "application/grpc"}, maxStreamWindowBytes,
	}
)

func TestUnfinishedRequestsAreCharged(t *testing.T) {
	const path = qcmeshv1connect.VerifierServiceGetStatusProcedure
	padding := hpack.HeaderField{Name: "padding", Value: strings.Repeat("a", 15_000)}
	for name, test := range map[string]struct {
		request                    rawRequest
		isRejected                 bool
		connectionCount, callCount int
	}{
		"unread response":  {rawRequest{method: "POST", path: path}, false, 1, 256},
		"incomplete body":  {rawRequest{method: "POST", path: path, bodyBytes: 100}, false, 1, 256},
		"declared length":  {rawRequest{"POST", path, hpack.HeaderField{Name: "content-length", Value: "60000"}, 1}, false, 1, 256},
		"oversized body":   {rawRequest{method: "POST", path: path, bodyBytes: maxStreamWindowBytes}, false, 32, 4},
		"invalid header":   {invalidRequest, false, 1, 256},
		"unread stream":    {unreadStreamRequest, false, 8, 4},
		"OPTIONS *":        {rawRequest{method: "OPTIONS", path: "*", bodyBytes: 1}, false, 1, 256},
		"rejected body":    {rawRequest{method: "POST", path: path, bodyBytes: maxStreamWindowBytes / 4}, true, 16, 8},
		"rejected headers": {rawRequest{"POST", path, padding, 0}, true, 1, 256},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				drainGoroutineCaches(t)
				caller, dial := startRawServer(t)
				if test.isRejected {
					caller.Acquire(admission.Memory, caller.GetShare(admission.Memory))
				}
				var clients []rawClient
				for range test.connectionCount {
					clients = append(clients, dial())
				}
				initialLiveBytes, initialChargedBytes := measureLiveBytes(), getChargedBytes(caller)
				for _, client := range clients {
					for index := range uint32(test.callCount) {
						if err := client.send(2*index+1, test.request); err != nil {
							t.Fatal(err)
						}
					}
				}
				count := test.connectionCount * test.callCount
				liveBytes, chargedBytes := (measureLiveBytes()-initialLiveBytes)/count, (getChargedBytes(caller)-initialChargedBytes)/count
				// The tolerance is for stacks, whose sizes double.
				if expected := residentPerLiveByte * liveBytes * 2 / 3; chargedBytes < expected {
					t.Errorf("a request holds %d live bytes and is charged %d, expected at least %d", liveBytes, chargedBytes, expected)
				}
				for _, client := range clients {
					client.conn.Close()
				}
				time.Sleep(time.Second)
				if actual := getChargedBytes(caller); actual != initialChargedBytes {
					t.Errorf("%d bytes are charged after the connections have closed, expected %d", actual, initialChargedBytes)
				}
			})
		})
	}
}

func TestUnreadErrorsForInvalidHeadersAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, dial := startRawServer(t)
		client, share, sentCount := dial(), caller.GetShare(admission.Rejections), 0
		for sentCount < maxConnectionStreams && client.send(uint32(2*sentCount+1), invalidRequest) == nil {
			sentCount++
		}
		if expected := share + 1; sentCount != expected {
			t.Errorf("the server read %d invalid requests, expected %d and then a closed connection", sentCount, expected)
		}
	})
}

func TestUnreadBodiesOfStreamsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, dial := startRawServer(t)
		request := unreadStreamRequest
		caller.Acquire(admission.UnreadBodies, caller.GetShare(admission.UnreadBodies)-maxStreamWindowBytes)
		initialBytes, first := caller.GetHeld(admission.UnreadBodies), dial()
		if err := first.send(1, request); err != nil {
			t.Fatal(err)
		}
		if err := dial().send(1, request); err == nil {
			t.Error("the server read a second full window, expected a closed connection")
		}
		_ = first.WriteRSTStream(1, http2.ErrCodeCancel)
		time.Sleep(time.Second)
		if actual := caller.GetHeld(admission.UnreadBodies); actual != initialBytes {
			t.Errorf("%d bytes are charged after the streams have ended, expected %d", actual, initialBytes)
		}
	})
}

func TestEndedInvalidRequestsAreNotCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, dial := startRawServer(t)
		client := dial()
		_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 10})
		for index := range uint32(10) {
			if err := client.send(2*index+1, invalidRequest); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		if actual := getChargedBytes(caller); actual != 0 {
			t.Errorf("%d bytes are charged for an idle connection, expected 0", actual)
		}
	})
}

// The heap includes the client's side of each stream, which only makes the bound stricter.
func TestStreamThatWasUsedFitsItsCharge(t *testing.T) {
	const streamCount = 200
	measureHeapBytes := func() int {
		runtime.GC()
		runtime.GC() // a sync.Pool keeps its buffers through one collection
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	conn, _ := dialStubService(t)
	requireStatus(t, conn)
	initialBytes := measureHeapBytes()
	for range streamCount {
		stream := openStream(t, conn, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
		meshtest.RequireNoError(t, stream.SendMsg(newStreamRequest(0)))
		meshtest.RequireNoError(t, stream.RecvMsg(new(qcmeshv1.VerifyStreamResponse)))
	}
	if actual, expected := (measureHeapBytes()-initialBytes)/streamCount, streamMemoryBytes*2/3; actual > expected {
		t.Errorf("a stream holds %d bytes of heap, expected at most %d, which leaves a third of its charge for stacks", actual, expected)
	}
}
