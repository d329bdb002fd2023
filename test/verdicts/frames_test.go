package verdicts

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func dialFramed(t *testing.T, address, protocol, identityDirectory string) *tls.Conn {
	t.Helper()
	tlsConfig := loadTLSConfig(t, identityDirectory)
	tlsConfig.NextProtos = []string{protocol}
	conn, err := tls.Dial("tcp", address, tlsConfig)
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	meshtest.RequireNoError(t, conn.SetDeadline(time.Now().Add(meshtest.Timeout)))
	return conn
}

// writeFrame sends payload as the start of a frame of frameBytes.
func writeFrame(t *testing.T, conn *tls.Conn, frameBytes int, payload []byte) {
	t.Helper()
	_, err := conn.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(frameBytes)), payload...))
	meshtest.RequireNoError(t, err)
}

func exchangeMessage(t *testing.T, conn *tls.Conn, request clientwire.Message) clientwire.Message {
	t.Helper()
	payload := clientwire.Append(new(codec.Coder), nil, request)
	writeFrame(t, conn, len(payload), payload)
	var length uint32
	meshtest.RequireNoError(t, binary.Read(conn, binary.LittleEndian, &length))
	payload, err := io.ReadAll(io.LimitReader(conn, int64(length)))
	meshtest.RequireNoError(t, err)
	reply, err := new(clientwire.Decoder).Decode(payload)
	meshtest.RequireNoError(t, err)
	return reply
}

func waitForChargedMemory(t *testing.T, metricsAddress string, minBytes, maxBytes float64) {
	t.Helper()
	pattern := regexp.MustCompile(`qcmesh_limit_largest_share\{resource="memory_bytes"\} (\S+)`)
	meshtest.WaitUntil(t, func() error {
		response, err := http.Get("http://" + metricsAddress + "/metrics")
		meshtest.RequireNoError(t, err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		meshtest.RequireNoError(t, err)
		actual, err := strconv.ParseFloat(string(pattern.FindSubmatch(page)[1]), 64)
		if actual < minBytes || actual > maxBytes {
			return fmt.Errorf("%v bytes are charged, expected %v to %v", actual, minBytes, maxBytes)
		}
		return err
	})
}

func TestFramedInputIsChargedOrRejected(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("frames"), 1)
	node, err := config.Load(mesh.Directory, 0)
	meshtest.RequireNoError(t, err)

	t.Run("incomplete frames", func(t *testing.T) {
		const sentBytes = 60_000
		for _, protocol := range []string{clientwire.VoteProtocol, clientwire.VerifyProtocol} {
			conn := dialFramed(t, node.Listen.API, protocol, mesh.getClientDirectory())
			writeFrame(t, conn, clientwire.MaxRequestBytes, make([]byte, sentBytes-4))
			waitForChargedMemory(t, node.Listen.Metrics, 4*sentBytes, 4*sentBytes)
			conn.Close()
			waitForChargedMemory(t, node.Listen.Metrics, 0, 0)
		}
	})
	t.Run("long names", func(t *testing.T) {
		conn := dialFramed(t, node.Listen.API, clientwire.VoteProtocol, config.GetNodeDirectory(mesh.Directory, 1))
		name := strings.Repeat("a", 60_000)
		key := certificate.Key{Committee: name}
		for index, request := range []clientwire.Message{
			&clientwire.VoteRequest{Certificate: *signed, Client: name},
			&clientwire.VoteRequest{Certificate: *signed, Repair: clientwire.Repair{Proofs: []certificate.Evidence{{Mesh: name, Key: signed.Key}}}},
			&clientwire.VoteRequest{Certificate: *signed, Repair: clientwire.Repair{Proofs: []certificate.Evidence{{Mesh: "local", Key: key}}}},
			&clientwire.Lookup{Key: key},
		} {
			reply := exchangeMessage(t, conn, request)
			if abstention, isAbstention := reply.(*clientwire.Abstention); !isAbstention || !strings.Contains(abstention.Rejection, "has 60000 characters") {
				t.Errorf("the reply to request %d is %+v, expected a rejection that names the length", index, reply)
			}
		}
	})
	t.Run("links of one node", func(t *testing.T) {
		const linkCount, maxAcceptedLinks = 12, 4
		mesh.KillNodes(1)
		closed := make(chan error, linkCount)
		for range linkCount {
			conn := dialFramed(t, node.Listen.Peer, wire.Protocol, config.GetNodeDirectory(mesh.Directory, 1))
			go func() {
				_, err := io.Copy(io.Discard, conn)
				closed <- err
			}()
		}
		for range linkCount - maxAcceptedLinks {
			meshtest.RequireNoError(t, <-closed)
		}
	})
}
