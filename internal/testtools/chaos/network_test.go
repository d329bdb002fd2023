package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestBlockedLinkDeliversOnlyAfterItHeals(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	n, source, target := newNetwork(t.Context()), new(machine), new(machine)
	proxy, err := n.openProxy(source, "127.0.0.1:0", func() (*machine, string) { return target, listener.Addr().String() })
	if err != nil {
		t.Fatal(err)
	}
	replies := []link{{target, source}}
	n.changeBlockCounts(replies, 1)

	dialed, err := net.Dial("tcp", proxy)
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_, writeErr := io.WriteString(dialed, "ping")
	_, echoErr := io.CopyN(accepted, accepted, 4)
	if err := errors.Join(writeErr, echoErr, accepted.Close(), dialed.SetReadDeadline(time.Now().Add(100*time.Millisecond))); err != nil {
		t.Fatalf("the open direction failed: %v", err)
	}
	if count, err := dialed.Read(make([]byte, 4)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the blocked direction returned %d bytes and error %v, expected a timeout", count, err)
	}

	n.changeBlockCounts(replies, -1)
	if err := dialed.SetReadDeadline(time.Time{}); err != nil {
		t.Fatal(err)
	}
	if reply, err := io.ReadAll(dialed); err != nil || string(reply) != "ping" {
		t.Fatalf("the healed direction returned %q and error %v, expected the reply", reply, err)
	}
}
