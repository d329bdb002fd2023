package config

import (
	"crypto/x509"
	"net/url"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestMissingListenAddressIsNamed(t *testing.T) {
	var settings NodeSettings
	for field, listen := range map[string]topology.Address{
		"listen.api": {Peer: ":2", Metrics: ":3"}, "listen.peer": {API: ":1", Peer: "host:", Metrics: ":3"}, "listen.metrics": {API: ":1", Peer: ":2"},
	} {
		settings.Listen = listen
		require.ErrorContains(t, settings.validateListen(), field)
	}
	settings.Listen = topology.Address{API: ":1", Peer: "0.0.0.0:2", Metrics: "host:3"}
	require.NoError(t, settings.validateListen())
}

func TestReplicasMustEqualTheCertifiedGroupSize(t *testing.T) {
	uri, err := url.Parse(credentials.FormatReplicasURI(5))
	require.NoError(t, err)
	leaf := &x509.Certificate{URIs: []*url.URL{uri}}
	require.NoError(t, CheckReplicas("node-0", 5, leaf))
	require.ErrorContains(t, CheckReplicas("node-0", 3, leaf), `"replicas" is 3`)
}
