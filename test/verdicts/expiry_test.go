package verdicts

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const shortValidity = 5 * time.Second

// expiringClient presents a short-lived certificate until isRenewed is set.
type expiringClient struct {
	config    client.Config
	notAfter  time.Time
	isRenewed atomic.Bool
}

func newExpiringClient(t *testing.T, mesh *meshtest.Mesh) *expiringClient {
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	shortLived, err := mesh.OpenAdmin().Mesh.CA.WithValidity(shortValidity).NewCredentials(credentials.FromName("client"))
	meshtest.RequireNoError(t, err)
	c, getRenewed := &expiringClient{config: config, notAfter: shortLived.NotAfter()}, config.TLS.GetClientCertificate
	config.TLS.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if c.isRenewed.Load() {
			return getRenewed(request)
		}
		return shortLived.ClientConfig().GetClientCertificate(request)
	}
	return c
}

func (c *expiringClient) openService(t *testing.T, isHTTP2 bool) qcmeshv1connect.VerifierServiceClient {
	transport := &http.Transport{TLSClientConfig: c.config.TLS.Clone(), ForceAttemptHTTP2: isHTTP2}
	t.Cleanup(transport.CloseIdleConnections)
	return qcmeshv1connect.NewVerifierServiceClient(&http.Client{Transport: transport}, "https://"+c.config.Endpoints[0])
}

// openCalls returns, by protocol, a function that verifies signed on a connection that it keeps open.
func (c *expiringClient) openCalls(t *testing.T, signed *certificate.Certificate) map[string]func() error {
	message, calls := apiconvert.CertificateToProto(signed), map[string]func() error{}
	for name, isHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		service := c.openService(t, isHTTP2)
		calls[name] = func() error {
			_, err := service.Verify(t.Context(), &qcmeshv1.VerifyRequest{Certificate: message})
			return err
		}
	}
	verifier, err := client.New(c.config)
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { _ = verifier.Close() })
	calls["framed"] = func() error {
		ctx, cancel := context.WithTimeout(t.Context(), shortValidity/2)
		defer cancel()
		result, err := verifier.Verify(ctx, signed)
		if err == nil && result.Verdict != certificate.VerdictAccept {
			return fmt.Errorf("verdict is %s, expected accept", result.Verdict)
		}
		return err
	}
	return calls
}

func TestCertificatesExpireOnOpenConnectionsUnlessRenewed(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	mesh.RequireReason(signed, certificate.ReasonQuorumMet) // No call within shortValidity then waits for a first commit.
	mesh.WaitForMarks(signed)
	expiring, renewing := newExpiringClient(t, mesh), newExpiringClient(t, mesh)
	expiringCalls, renewingCalls := expiring.openCalls(t, signed), renewing.openCalls(t, signed)
	stream, err := expiring.openService(t, true).VerifyStream(t.Context())
	meshtest.RequireNoError(t, err)
	expiringCalls["stream"] = func() error {
		if err := stream.Send(&qcmeshv1.VerifyStreamRequest{Certificate: apiconvert.CertificateToProto(signed)}); err != nil {
			return err
		}
		_, err := stream.Receive()
		return err
	}
	requireSuccess := func(calls map[string]func() error) {
		for name, call := range calls {
			if err := call(); err != nil {
				t.Fatalf("%s, %v before the expiry: %v", name, time.Until(renewing.notAfter), err)
			}
		}
	}
	requireSuccess(expiringCalls)
	requireSuccess(renewingCalls)

	renewing.isRenewed.Store(true)
	for pace := time.Tick(10 * time.Millisecond); time.Since(renewing.notAfter) < 200*time.Millisecond; <-pace {
		requireSuccess(renewingCalls)
	}
	requireSuccess(renewingCalls)
	for name, call := range expiringCalls {
		if call() == nil {
			t.Errorf("%s: a call succeeded after its certificate had expired", name)
		}
	}
}
