package transport_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
)

var protocol = &transport.Protocol{Name: "test/1", MaxFrameBytes: 4 << 20, MaxQueuedBytes: 32 << 20}

func sendFrame(conn *transport.Conn, payload []byte) {
	conn.Send(func(frame []byte) []byte { return append(frame, payload...) })
	conn.Flush()
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	network := transporttest.NewNetwork(t, protocol)
	address := network.StartServer(func(conn *transport.Conn, payload []byte) error {
		sendFrame(conn, payload)
		return nil
	})
	random := rand.NewChaCha8([32]byte{})
	var payloads [][]byte
	for _, size := range []int{0, 1, 2044, 2045, 700, 40_000, protocol.MaxFrameBytes, 3, protocol.MaxFrameBytes, 0, 700} {
		payload := make([]byte, size)
		_, _ = random.Read(payload)
		payloads = append(payloads, payload)
	}
	echoes := make(chan []byte, len(payloads))
	conn := transport.NewConn(protocol)
	sendFrame(conn, payloads[0]) // before the connection exists
	go conn.Dial(t.Context(), address, network.ClientTLS, transporttest.Handler{
		OnFrame: func(payload []byte) error { echoes <- bytes.Clone(payload); return nil },
		OnClose: func(error) { close(echoes) },
	})
	for _, payload := range payloads[1:] {
		sendFrame(conn, payload)
	}
	for index, expected := range payloads {
		if actual, ok := <-echoes; !ok || !bytes.Equal(actual, expected) {
			t.Fatalf("frame %d: open %t with %d bytes, expected the %d bytes sent", index, ok, len(actual), len(expected))
		}
	}
}

func TestStalledReceiverClosesTheConnectionWithoutBlockingTheSender(t *testing.T) {
	network := transporttest.NewNetwork(t, protocol)
	stalled := make(chan struct{})
	address := network.StartServer(func(conn *transport.Conn, _ []byte) error {
		conn.PauseReading(time.Hour)
		close(stalled)
		return nil
	})
	closed := make(chan error, 1)
	conn := transport.NewConn(protocol)
	go conn.Dial(t.Context(), address, network.ClientTLS, transporttest.Handler{OnClose: func(err error) { closed <- err }})
	sendFrame(conn, nil)
	<-stalled
	payload := make([]byte, 1<<20)
	for range 4 * protocol.MaxQueuedBytes / len(payload) {
		sendFrame(conn, payload)
	}
	if err := <-closed; !strings.Contains(err.Error(), "send queue is full") {
		t.Fatalf("closed with %v, expected a full send queue", err)
	}
}
