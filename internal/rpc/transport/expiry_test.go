package transport_test

import (
	"crypto/tls"
	"strings"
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
	network := transporttest.NewNetwork(t, protocol)
	address := network.StartServer(func(*transport.Conn, []byte) error { return nil })
	config := network.ClientTLS.Clone()
	// Expiring the certificate after its verification keeps the handshake independent of timing.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		shortLived := *state.PeerCertificates[0] // crypto/tls shares the original between connections
		shortLived.NotAfter = time.Now().Add(50 * time.Millisecond)
		state.PeerCertificates[0] = &shortLived
		return nil
	}
	closed := make(chan error, 1)
	go transport.NewConn(protocol).Dial(t.Context(), address, config, transporttest.Handler{OnClose: func(err error) { closed <- err }})
	if err := <-closed; !strings.Contains(err.Error(), "about to expire") {
		t.Fatalf("closed with %v, expected an expiring certificate", err)
	}
}
