package verdicts

import (
	"context"
	"crypto/tls"
	"errors"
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

const shortValidity, maxValidity = 5 * time.Second, 40 * time.Second

// expiringClient presents a short-lived certificate until isRenewed is set.
type expiringClient struct {
	config    client.Config
	validity  time.Duration
	notAfter  time.Time
	isRenewed atomic.Bool
}

func newExpiringClient(t *testing.T, mesh *meshtest.Mesh, validity time.Duration) *expiringClient {
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	shortLived, err := mesh.OpenAdmin().Mesh.CA.WithValidity(validity).NewCredentials(credentials.FromName("client"))
	meshtest.RequireNoError(t, err)
	c, getRenewed := &expiringClient{config: config, validity: validity, notAfter: shortLived.NotAfter()}, config.TLS.GetClientCertificate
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
		ctx, cancel := context.WithTimeout(t.Context(), c.validity/2)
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
	for validity := shortValidity; ; validity *= 2 {
		stopControl := startControlCalls(t, mesh, signed, 4*validity)
		err := runUntilExpiry(t, mesh, signed, validity)
		longestRound := stopControl()
		if err == nil {
			return
		}
		// A connection is replaced by a call shortly before the expiry. That may be missed if the calls are this far apart.
		if longestRound < validity/8 || validity == maxValidity {
			t.Fatalf("with a validity of %v, and at most %v for one control call per protocol: %v", validity, longestRound, err)
		}
		t.Logf("the machine is too slow for a validity of %v, because one control call per protocol took %v: %v", validity, longestRound, err)
	}
}

// startControlCalls measures the machine with a client whose certificate does not expire meanwhile, so a slow renewal is no excuse.
// stop returns the longest time for one call per protocol.
func startControlCalls(t *testing.T, mesh *meshtest.Mesh, signed *certificate.Certificate, validity time.Duration) (stop func() time.Duration) {
	calls := newExpiringClient(t, mesh, validity).openCalls(t, signed)
	ctx, cancel := context.WithCancel(t.Context())
	result, roundStart := make(chan time.Duration, 1), time.Now()
	go func() {
		var longestRound time.Duration
		for pace, isLast := time.Tick(10*time.Millisecond), false; !isLast; <-pace {
			isLast = ctx.Err() != nil
			for _, call := range calls {
				_ = call() // Only its duration matters.
			}
			longestRound, roundStart = max(longestRound, time.Since(roundStart)), time.Now()
		}
		result <- longestRound
	}()
	return func() time.Duration {
		cancel()
		return <-result
	}
}

// runUntilExpiry returns the error of a call that had a valid certificate, and fails the test if a call succeeds without one.
func runUntilExpiry(t *testing.T, mesh *meshtest.Mesh, signed *certificate.Certificate, validity time.Duration) (err error) {
	expiring, renewing := newExpiringClient(t, mesh, validity), newExpiringClient(t, mesh, validity)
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
	runRound := func(calls map[string]func() error) {
		for name, call := range calls {
			if callErr := call(); callErr != nil {
				err = errors.Join(err, fmt.Errorf("%s, %v before the expiry: %w", name, time.Until(renewing.notAfter), callErr))
			}
		}
	}
	runRound(expiringCalls)
	runRound(renewingCalls)

	renewing.isRenewed.Store(true)
	for pace := time.Tick(10 * time.Millisecond); err == nil && time.Since(renewing.notAfter) < 200*time.Millisecond; <-pace {
		runRound(renewingCalls)
	}
	if runRound(renewingCalls); err != nil {
		return err
	}
	for name, call := range expiringCalls {
		if call() == nil {
			t.Errorf("%s: a call succeeded after its certificate had expired", name)
		}
	}
	return nil
}
