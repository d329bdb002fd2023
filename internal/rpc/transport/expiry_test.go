package transport_test

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
)

func TestReplacementTimeIsShortlyBeforeTheExpiry(t *testing.T) {
	now := time.Now()
	for remaining, maxMargin := range map[time.Duration]time.Duration{
		ca.DefaultValidity: 30 * time.Second, 8 * time.Second: 4 * time.Second, 0: 0, -time.Second: 0,
	} {
		notAfter := now.Add(remaining)
		for range 100 {
			if margin := notAfter.Sub(transport.ChooseReplacementTime(now, notAfter)); margin < maxMargin/2 || margin > maxMargin {
				t.Fatalf("margin is %v with %v remaining, expected %v to %v", margin, remaining, maxMargin/2, maxMargin)
			}
		}
	}
}

func TestIdleConnectionClosesWhenTheServerCertificateExpires(t *testing.T) {
	requireCloseAtExpiry(t, func(state tls.ConnectionState) **x509.Certificate { return &state.PeerCertificates[0] })
}

func TestIdleConnectionClosesWhenTheServersCAExpires(t *testing.T) {
	requireCloseAtExpiry(t, func(state tls.ConnectionState) **x509.Certificate { return &state.VerifiedChains[0][1] })
}

func requireCloseAtExpiry(t *testing.T, selectCertificate func(tls.ConnectionState) **x509.Certificate) {
	network := transporttest.NewNetwork(t, protocol)
	address := network.StartServer(func(*transport.Conn, []byte) error { return nil })
	config := network.ClientTLS.Clone()
	// Expiring the certificate after its verification keeps the handshake independent of timing.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		shortLived := **selectCertificate(state) // crypto/tls shares the original between connections
		shortLived.NotAfter = time.Now().Add(50 * time.Millisecond)
		*selectCertificate(state) = &shortLived
		return nil
	}
	closed := make(chan error, 1)
	go transport.NewConn(protocol).Dial(t.Context(), address, config, transporttest.Handler{OnClose: func(err error) { closed <- err }})
	requireCloseCause(t, closed, "about to expire")
}
