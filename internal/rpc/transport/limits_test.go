package transport_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
)

// The content types of TLS records.
const (
	typeHandshake       = 22
	typeApplicationData = 23
)

// recordClient encrypts its own TLS records, so that it can send those that crypto/tls never does.
type recordClient struct {
	socket      net.Conn
	cipherSuite uint16
	secret      []byte
	sequence    byte
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dialRecordClient(t *testing.T, serve func(*tls.Conn)) *recordClient {
	network := transporttest.NewNetwork(t, protocol)
	var keyLog strings.Builder
	config := network.ClientTLS.Clone()
	config.NextProtos, config.KeyLogWriter = []string{protocol.Name}, &keyLog
	conn := requireValue(tls.Dial("tcp", network.AcceptConnections(serve), config))
	t.Cleanup(func() { conn.NetConn().Close() })
	secret := regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1]
	return &recordClient{socket: conn.NetConn(), cipherSuite: conn.ConnectionState().CipherSuite, secret: requireValue(hex.DecodeString(secret))}
}

// deriveKey is HKDF-Expand-Label of RFC 8446.
func (c *recordClient) deriveKey(label string, length byte) []byte {
	label = "tls13 " + label
	return requireValue(hkdf.Expand(sha256.New, c.secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length)))
}

func (c *recordClient) newCipher() cipher.AEAD {
	if c.cipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		return requireValue(chacha20poly1305.New(c.deriveKey("key", 32)))
	}
	return requireValue(cipher.NewGCM(requireValue(aes.NewCipher(c.deriveKey("key", 16)))))
}

func (c *recordClient) encryptRecord(contentType byte, content []byte) []byte {
	aead, nonce := c.newCipher(), c.deriveKey("iv", 12)
	nonce[len(nonce)-1] ^= c.sequence
	c.sequence++
	header := binary.BigEndian.AppendUint16([]byte{typeApplicationData, 3, 3}, uint16(len(content)+1+aead.Overhead()))
	return aead.Seal(bytes.Clone(header), nonce, append(bytes.Clone(content), contentType), header)
}

// sendCiphertext ignores a failure, because the server may have closed the connection already.
func (c *recordClient) sendCiphertext(data []byte) { _, _ = c.socket.Write(data) }

func (c *recordClient) sendData(data []byte) {
	c.sendCiphertext(c.encryptRecord(typeApplicationData, data))
}

func (c *recordClient) requestKeyUpdate() {
	c.sendCiphertext(c.encryptRecord(typeHandshake, []byte{24, 0, 0, 1, 1}))
	c.secret, c.sequence = c.deriveKey("traffic upd", sha256.Size), 0
}

// sendIncompleteCertificate sends a third of a handshake message of 192 KiB.
func (c *recordClient) sendIncompleteCertificate() {
	c.sendCiphertext(c.encryptRecord(typeHandshake, []byte{11, 3, 0, 0}))
	for range 4 {
		c.sendCiphertext(c.encryptRecord(typeHandshake, make([]byte, 16<<10)))
	}
}

// limitedServer is the server's end of a connection, and its transport.Limits.
type limitedServer struct {
	*endpoint
	maxBytes     int64
	chargedBytes atomic.Int64
}

func (*limitedServer) GetReadDelay() time.Duration { return 0 }

func (s *limitedServer) ResizeBuffers(addedBytes int) bool {
	isAllowed := s.chargedBytes.Load()+int64(addedBytes) <= s.maxBytes
	if isAllowed {
		s.chargedBytes.Add(int64(addedBytes))
	}
	return isAllowed
}

func connectLimitedServer(t *testing.T, group transport.Group, maxBytes int64, frameTimeout time.Duration) (*recordClient, *limitedServer) {
	timed := *protocol
	timed.FrameTimeout = frameTimeout
	server := &limitedServer{endpoint: newEndpoint(group.NewConn(&timed)), maxBytes: maxBytes}
	server.SetLimits(server)
	return dialRecordClient(t, func(established *tls.Conn) { server.Serve(t.Context(), established, server.newHandler()) }), server
}

func (s *limitedServer) waitForCharge(t *testing.T, expected int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); s.chargedBytes.Load() != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are charged, expected %d", s.chargedBytes.Load(), expected)
		}
	}
}

func requireCloseCause(t *testing.T, closed <-chan error, expected string) {
	t.Helper()
	select {
	case err := <-closed:
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("closed with %v, expected %q", err, expected)
		}
	case <-time.After(time.Minute):
		t.Fatalf("the connection is open, expected it to close with %q", expected)
	}
}

func newZeroFrame(payloadBytes int) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(payloadBytes)), make([]byte, payloadBytes)...)
}

func TestIncompleteInputIsChargedUntilItIsComplete(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, group transport.Group) {
		client, server := connectLimitedServer(t, group, 1<<20, time.Hour)
		frame := newZeroFrame(5000)
		client.sendData(frame[:3000])
		server.waitForCharge(t, 4*3000)
		record := client.encryptRecord(typeApplicationData, frame[3000:])
		client.sendCiphertext(record[:2])
		server.waitForCharge(t, 4*(3000+16<<10))
		client.sendCiphertext(record[2:])
		<-server.frames
		server.waitForCharge(t, 0)
	})
}

func TestIncompleteFrameBeyondTheLimitClosesTheConnection(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, group transport.Group) {
		client, server := connectLimitedServer(t, group, 100_000, time.Hour)
		frame := newZeroFrame(60_000)
		client.sendData(frame[:8000])
		server.waitForCharge(t, 4*8000)
		client.sendData(frame[8000:20_000])
		client.sendData(frame[20_000:30_000])
		requireCloseCause(t, server.closed, "exceeds the memory limit")
		server.waitForCharge(t, 0)
	})
}

func TestIncompleteInputTimesOut(t *testing.T) {
	for name, send := range map[string]func(*recordClient){
		"frame header":  func(c *recordClient) { c.sendData([]byte{1}) },
		"frame":         func(c *recordClient) { c.sendData(newZeroFrame(100)[:50]) },
		"second frame":  func(c *recordClient) { c.sendData(append(newZeroFrame(100), 1)) },
		"record header": func(c *recordClient) { c.sendCiphertext([]byte{typeApplicationData}) },
		"record":        func(c *recordClient) { c.sendCiphertext(c.encryptRecord(typeApplicationData, newZeroFrame(100))[:50]) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachReader(t, func(t *testing.T, group transport.Group) {
				client, server := connectLimitedServer(t, group, 1<<20, time.Millisecond)
				send(client)
				requireCloseCause(t, server.closed, "a frame is incomplete after")
				server.waitForCharge(t, 0)
			})
		})
	}
}

func TestFramedConnectionAllowsOnlyAFewKeyUpdates(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, group transport.Group) {
		client, server := connectLimitedServer(t, group, 1<<20, time.Hour)
		for index := range 100 {
			client.requestKeyUpdate()
			client.sendData(newZeroFrame(1))
			if index < 10 {
				<-server.frames
			}
		}
		requireCloseCause(t, server.closed, "other than application data")
	})
}

func TestLargeHandshakeMessageClosesAnEstablishedConnection(t *testing.T) {
	client, server := connectLimitedServer(t, transport.NewGroup(), 1<<20, time.Hour)
	client.sendIncompleteCertificate()
	requireCloseCause(t, server.closed, "other than application data")

	closed := make(chan error, 1)
	dialRecordClient(t, func(established *tls.Conn) {
		defer established.Close()
		_, err := io.ReadAll(transport.LimitControlMessages(established))
		closed <- err
	}).sendIncompleteCertificate()
	requireCloseCause(t, closed, "other than application data")
}
