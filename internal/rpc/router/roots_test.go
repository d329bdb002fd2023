package router

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/receipt"
)

func TestIdentityFromAfterOneRotationFollowsTheNext(t *testing.T) {
	buildPool := func(name string) *x509.CertPool {
		pool := x509.NewCertPool()
		pool.AddCert(&x509.Certificate{Raw: []byte(name)})
		return pool
	}
	current, custom := buildPool("second"), buildPool("custom")
	roots := NewRoots(buildPool("first"), func() *x509.CertPool { return current }, receipt.NewChecker)
	loaded, fixed := roots.Follow(&tls.Config{RootCAs: buildPool("second")}), roots.Follow(&tls.Config{RootCAs: custom})
	current = buildPool("third")
	require.Equal(t, "the loaded identity's CAs", roots.UpdateConfig(loaded).RootCAs, current)
	require.Equal(t, "a program's own CAs", roots.UpdateConfig(fixed).RootCAs, custom)
}
