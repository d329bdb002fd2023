package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	collectordirectory "github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestVerdictsUseTheAddressesAndRevocationsOfReads(t *testing.T) {
	directory := collector.NewDirectory([]string{"seed:1"}, 0)
	r := &reader{http: &router.CheckedHTTPClient{Directory: directory}}
	r.joinTopology(collectordirectory.Origin{}, &qcmeshv1.GetTopologyResponse{AddressBookVersion: 3, Nodes: []*qcmeshv1.Node{{Id: "node-0", Endpoint: "new:1"}}})
	r.joinTopology(collectordirectory.Origin{}, &qcmeshv1.GetTopologyResponse{AddressBookVersion: 2, Nodes: []*qcmeshv1.Node{{Id: "node-0", Endpoint: "old:1", MinKeyGeneration: 1}}})
	require.Equal(t, "endpoints", directory.GetEndpoints(0), map[topology.NodeID]string{0: "new:1"})
	require.Equal(t, "generation 0 is rejected", directory.CheckKey(0, 0) != nil, true)
	require.NoError(t, directory.CheckKey(0, 1))
}

// topologyVerifier answers in place of the network.
type topologyVerifier struct {
	qcmeshv1connect.UnimplementedVerifierServiceHandler
	epochCount uint32
}

func (v topologyVerifier) GetTopology(context.Context, *qcmeshv1.GetTopologyRequest) (*qcmeshv1.GetTopologyResponse, error) {
	return &qcmeshv1.GetTopologyResponse{EpochCount: v.epochCount}, nil
}

type topologyTransport struct {
	leaf        *x509.Certificate
	epochCounts map[string]uint32 // by endpoint
}

func (t topologyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	_, handler := qcmeshv1connect.NewVerifierServiceHandler(topologyVerifier{epochCount: t.epochCounts[request.URL.Host]})
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	response := recorder.Result()
	response.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{t.leaf}}
	return response, nil
}

func TestGetTopologyLeavesAVerifierThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf := &x509.Certificate{Subject: pkix.Name{CommonName: "node-0", OrganizationalUnit: []string{"node"}}, NotAfter: time.Now().Add(time.Hour)}
		network := topologyTransport{leaf, map[string]uint32{"a:1": 1, "b:1": 1, "c:1": 1, "d:1": 1, "e:1": 1}}
		checked := &router.CheckedHTTPClient{Client: &http.Client{Transport: network}, Directory: collector.NewDirectory(slices.Collect(maps.Keys(network.epochCounts)), 0)}
		r := &reader{http: checked}
		r.preferred.Store(new("a:1"))
		for expected := range uint32(5) {
			response, err := r.GetTopology(t.Context(), new(qcmeshv1.GetTopologyRequest))
			require.NoError(t, err)
			require.Equal(t, "EpochCount", response.EpochCount, expected+1)
			for _, endpoint := range []string{"c:1", "d:1", "e:1"} {
				network.epochCounts[endpoint]++
			}
			time.Sleep(2 * time.Second)
		}
	})
}
