package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const verifyHeader = "POST " + qcmeshv1connect.VerifierServiceVerifyProcedure + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"

func sendRawInput(t *testing.T, gateway *meshtest.Gateway, input string) net.Conn {
	t.Helper()
	conn, err := net.Dial(gateway.Network, gateway.Address)
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	meshtest.RequireNoError(t, conn.SetDeadline(time.Now().Add(meshtest.Timeout)))
	_, err = io.WriteString(conn, input)
	meshtest.RequireNoError(t, err)
	return conn
}

func TestLeakedConnectionsAreClosedOldestFirst(t *testing.T) {
	t.Parallel()
	clientDirectory := createClientDirectory(t)
	for name, input := range map[string]string{
		"keep-alive":      verifyHeader + "Content-Length: 2\r\n\r\n{}",
		"HTTP/2":          "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00",
		"incomplete body": verifyHeader + "Content-Length: 2\r\n\r\n{",
	} {
		t.Run(name, func(t *testing.T) {
			const connectionLimit, excessCount = 2048, 50
			gateway := meshtest.StartGateway(t, clientDirectory, "unix:"+meshtest.NewSocketPath(t))
			closed := make(chan error, connectionLimit+excessCount)
			for range cap(closed) {
				conn := sendRawInput(t, gateway, input)
				go func() {
					output, err := io.ReadAll(conn)
					if strings.Contains(string(output), "deadline_exceeded") {
						err = os.ErrDeadlineExceeded
					}
					closed <- err
				}()
			}
			for closedCount := range excessCount {
				if errors.Is(<-closed, os.ErrDeadlineExceeded) {
					t.Fatalf("the gateway closed %d connections before a timeout, expected %d", closedCount, excessCount)
				}
			}
			requireServing(t, gateway)
		})
	}
}

func TestHeaderLinesAreLimitedAndBodyLinesAreNot(t *testing.T) {
	t.Parallel()
	gateway := meshtest.StartGateway(t, createClientDirectory(t), "unix:"+meshtest.NewSocketPath(t))
	body := strings.Repeat("\n", 20_000) + "{}"
	for fieldCount, expected := range map[int]string{500: "invalid_argument", 2000: "400 Bad Request\r\nContent-Type: text/plain"} {
		request := fmt.Sprintf("%s%sConnection: close\r\nContent-Length: %d\r\n\r\n%s", verifyHeader, strings.Repeat("A: b\r\n", fieldCount), len(body), body)
		if response, _ := io.ReadAll(sendRawInput(t, gateway, request)); !strings.Contains(string(response), expected) {
			t.Errorf("the response to %d fields is %q, expected %q", fieldCount, response, expected)
		}
	}
}
