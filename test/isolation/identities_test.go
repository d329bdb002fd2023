package isolation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"runtime"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/net/http2"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

var manyRejectionsPattern = regexp.MustCompile(`qcmesh_limit_used\{resource="rejections"\} \d{4}`)

// writeStalledCalls opens calls whose bodies never end.
func writeStalledCalls(framer *http2.Framer, path string, callCount, frameCount, frameBytes int) {
	data := make([]byte, frameBytes)
	for index := range callCount {
		id := uint32(2*index + 1)
		err := writeRequestHeaders(framer, id, path, false, [2]string{"content-type", "application/grpc"})
		for range frameCount {
			err = framer.WriteData(id, false, data)
		}
		if err != nil {
			return
		}
	}
}

// The identities fill the pools of connections, buffers, errors and unread bodies at the same time.
func TestManyIdentitiesStayWithinTheDocumentedMemory(t *testing.T) {
	if meshtest.IsRaceBuild() || runtime.GOOS != "linux" {
		t.Skip("the peak is known only on Linux, and most of it is the detector's in a race build")
	}
	const identityCount, connectionsPerIdentity = 32, 128
	m := startTarget(t)
	m.verifyBeside(m.signCertificates(3)) // connects
	authority := m.OpenAdmin().Mesh.CA
	ctx, cancel := context.WithCancel(t.Context())
	var connections, handshakes sync.WaitGroup
	defer connections.Wait()
	defer cancel()
	start := make(chan struct{})
	for index := range identityCount {
		identity, err := authority.NewCredentials(credentials.FromName(fmt.Sprint("flood-", index)))
		meshtest.RequireNoError(t, err)
		f := &flooder{config: client.Config{TLS: identity.ClientConfig()}}
		for number := range connectionsPerIdentity {
			handshakes.Add(1)
			endHandshake := sync.OnceFunc(handshakes.Done)
			connections.Go(func() {
				defer endHandshake()
				withConnection(ctx, f, m.listen[0].API, "h2", func(conn net.Conn) {
					_, _ = io.WriteString(conn, http2.ClientPreface)
					framer := http2.NewFramer(conn, nil)
					_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
					endHandshake()
					<-start
					if number%4 == 0 {
						writeStalledCalls(framer, qcmeshv1connect.VerifierServiceVerifyStreamProcedure, 2, 15, 16<<10)
					} else {
						writeStalledCalls(framer, qcmeshv1connect.VerifierServiceVerifyProcedure, 8, 1, 100)
					}
					_, _ = io.Copy(io.Discard, conn)
				})
			})
		}
		handshakes.Wait()
	}
	close(start)
	meshtest.WaitUntil(t, func() error {
		if !manyRejectionsPattern.MatchString(m.fetchMetrics(0)) {
			return errors.New("node-0 has under 1,000 unread errors, expected more once its buffers are full")
		}
		return nil
	})
	for _, signed := range m.signCertificates(100) {
		result, err := m.bystander.Verify(meshtest.NewContext(t), signed)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "the bystander's verdict", result.Verdict, certificate.VerdictAccept)
	}
	process, err := procfs.NewProc(m.GetProcess(0).PID())
	meshtest.RequireNoError(t, err)
	status, err := process.NewStatus()
	meshtest.RequireNoError(t, err)
	t.Logf("the peak of node-0 is %d MiB", status.VmHWM>>20)
	if status.VmHWM > documentedMemoryBytes {
		t.Errorf("node-0 had %d MiB resident, expected at most %d", status.VmHWM>>20, documentedMemoryBytes>>20)
	}
}
