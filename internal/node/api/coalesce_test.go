package api

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// http2Start is the first byte of a SETTINGS frame.
var http2Start = []byte{0}

// newCoalescingPipe has no buffer besides that of server, and each Read at client gets at most one write.
func newCoalescingPipe(t *testing.T) (server, client net.Conn) {
	inner, client := net.Pipe()
	t.Cleanup(func() { client.Close() })
	return CoalesceWrites(inner), client
}

func writeAll(t *testing.T, conn net.Conn, parts ...[]byte) {
	t.Helper()
	for _, part := range parts {
		if count, err := conn.Write(part); count != len(part) || err != nil {
			t.Errorf("Write returned %d and error %v, expected %d", count, err, len(part))
		}
	}
}

func TestFramesShareAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := newCoalescingPipe(t)
		writeAll(t, server, http2Start)
		synctest.Wait()
		writeAll(t, server, []byte("headers "), []byte("data "), []byte("trailers"))
		buffer := make([]byte, 100)
		for _, expected := range []string{"\x00", "headers data trailers"} {
			if count, err := client.Read(buffer); string(buffer[:count]) != expected {
				t.Fatalf("read %q with error %v, expected %q", buffer[:count], err, expected)
			}
		}
	})
}

func TestCoalescingKeepsTheOrderOfBytes(t *testing.T) {
	server, client := newCoalescingPipe(t)
	parts := [][]byte{http2Start}
	for index, size := range []int{maxCoalescedBytes - 1, 0, 1, maxCoalescedBytes, 9, 5*maxCoalescedBytes + 1, 3} {
		parts = append(parts, bytes.Repeat([]byte{byte(index + 1)}, size))
	}
	go writeAll(t, server, parts...)
	expected := bytes.Join(parts, nil)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(client, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("received bytes differ from those written; error %v", err)
	}
}

func TestClientThatDoesNotReadIsBoundedAndClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := newCoalescingPipe(t)
		start := time.Now()
		count, err := server.Write(make([]byte, 10*maxCoalescedBytes))
		if count > 2*maxCoalescedBytes || !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) != writeTimeout {
			t.Fatalf("Write took %d bytes and returned %v after %s, expected at most %d bytes and a timeout after %s",
				count, err, time.Since(start), 2*maxCoalescedBytes, writeTimeout)
		}
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("the client's Read returned %v, expected EOF", err)
		}
	})
}

func TestClearedDeadlineDoesNotDisableTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _ := newCoalescingPipe(t)
		writeAll(t, server, http2Start)
		synctest.Wait()
		if err := server.SetWriteDeadline(time.Time{}); err != nil {
			t.Fatal(err)
		}
		if _, err := server.Read(make([]byte, 1)); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("Read returned %v, expected a closed connection", err)
		}
	})
}

func TestHTTP1IsWrittenDirectly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _ := newCoalescingPipe(t)
		if err := server.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
			t.Fatal(err)
		}
		if _, err := server.Write([]byte("HTTP/1.1 200 OK")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("Write returned %v, expected it to block until its deadline", err)
		}
	})
}
