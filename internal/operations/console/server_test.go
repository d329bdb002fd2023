package console

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestListenAcceptsOnlyLoopbackAddresses(t *testing.T) {
	for address, fragment := range map[string]string{
		":0": "expected localhost", "0.0.0.0:0": "expected localhost", "[::]:0": "expected localhost", "8080": "HOST:PORT", "localhost:": "HOST:PORT",
	} {
		_, err := Listen(address)
		require.ErrorContains(t, err, fragment)
	}
}

func TestEveryRequestNeedsTheTokenAndALoopbackHost(t *testing.T) {
	server := startServer(t, newView(t))
	origin := strings.TrimSuffix(server.url, testToken+"/")
	for _, c := range []struct {
		method, url, host string
		expected          int
	}{
		{"GET", server.url, "", http.StatusOK},
		{"GET", origin + testToken, "", http.StatusOK},
		{"GET", server.url + "api/mesh", "localhost:9999", http.StatusOK},
		{"GET", server.url + "app.js", "[::1]:9999", http.StatusOK},
		{"GET", server.url + "api/mesh", "console.example", http.StatusMisdirectedRequest},
		{"GET", server.url + "api/mesh", "localhost.example:80", http.StatusMisdirectedRequest},
		{"GET", origin, "", http.StatusForbidden},
		{"GET", origin + "api/mesh", "", http.StatusForbidden},
		{"GET", origin + testToken[1:] + "/api/mesh", "", http.StatusForbidden},
		{"GET", origin + testToken + "X/api/mesh", "", http.StatusForbidden},
		{"POST", server.url + "api/mesh", "", http.StatusMethodNotAllowed},
		{"GET", server.url + "api/committees?offset=-1", "", http.StatusBadRequest},
		{"GET", server.url + "api/signer?id=hsm/stolen&signerOffset=99999999999", "", http.StatusBadRequest},
		{"GET", server.url + "api/committee?name=eur-settlement&epoch=x", "", http.StatusBadRequest},
		{"GET", server.url + "api/committee?name=eur-settlement&epoch=5", "", http.StatusNotFound},
		{"GET", server.url + "api/signer?id=unknown", "", http.StatusNotFound},
	} {
		received, name := sendRequest(t, c.method, c.url, c.host), c.method+" "+c.url+" at "+c.host
		require.Equal(t, "status of "+name, received.status, c.expected)
		require.Equal(t, "policy of "+name, received.header.Get("Content-Security-Policy"), securityHeaders["Content-Security-Policy"])
		if c.expected != http.StatusOK && strings.Contains(received.body, testToken) {
			t.Errorf("the response to %s has the token: %s", name, received.body)
		}
	}
}

// requestPaths has a request for each kind of response. The last three need buildPopulation.
var requestPaths = []string{
	"summary", "mesh", "committees", "committees?filter=site-7/+signer-3", "proofs", "revocations", "lineage?filter=signer-4",
	"committee?name=committee-7&epoch=1", "signer?id=site-7/signer-3", "signer?id=site-7/image-0",
}

func TestViewersCauseNoReadAndGetBoundedResponses(t *testing.T) {
	const maxResponseBytes = 300 << 10
	server := startServer(t, newView(t, buildPopulation(designPopulation, true)))
	callCount := server.source.callCount
	t.Run("concurrent viewers", func(t *testing.T) {
		for _, path := range append(requestPaths, "signer?id=factory") {
			t.Run(path, func(t *testing.T) {
				t.Parallel()
				received := sendRequest(t, http.MethodGet, server.url+"api/"+path, "")
				if received.status != http.StatusOK || len(received.body) > maxResponseBytes {
					t.Errorf("response has status %d and %d bytes, expected 200 and at most %d", received.status, len(received.body), maxResponseBytes)
				}
			})
		}
	})
	require.Equal(t, "calls of the source", server.source.callCount, callCount)
}

func TestRegistryOutageKeepsTheLastDataAndMarksItStale(t *testing.T) {
	server := startServer(t, nil)
	require.Equal(t, "status without data", sendRequest(t, http.MethodGet, server.url+"api/committees", "").status, http.StatusServiceUnavailable)

	server.source.view = newView(t)
	server.pollRegistry(t.Context())
	server.pollRegistry(t.Context())
	before := fetchJSON[summary](server, "summary")
	require.Equal(t, "summary", []any{before.RegistryVersion, before.Registry.IsStale, *before.Counts}, []any{1, false, registryCounts{
		CommitteeCount: 1, DisabledEpochCount: 1, SignerCount: 11, RevokedSignerCount: 2, ProofCount: 1,
	}})

	server.source.view, server.source.registryErr = nil, errors.New("no majority")
	server.pollRegistry(t.Context())
	require.Equal(t, "freshness", fetchJSON[summary](server, "summary").Registry, freshness{true, before.Registry.UpdatedAt, true, "no majority"})
	require.Equal(t, "committee count", fetchJSON[page[reports.Committee]](server, "committees").Total, 1)
}

// blockingSource answers only the first read of the registry.
type blockingSource struct {
	*fakeSource
	hasAnswered bool
}

func (s *blockingSource) FetchRegistry(ctx context.Context) (*admin.RegistryView, error) {
	if s.hasAnswered {
		<-ctx.Done()
	}
	s.hasAnswered = true
	return s.view, ctx.Err()
}

func TestBlockedRegistryReadBecomesStaleAndDelaysNoSurvey(t *testing.T) {
	source := &fakeSource{survey: newSurvey(time.Now(), 0), view: newView(t)}
	synctest.Test(t, func(t *testing.T) {
		console := New(&blockingSource{fakeSource: source})
		go console.Poll(t.Context(), PollInterval)
		time.Sleep(defaultMaxFreshAge + PollInterval/2)
		synctest.Wait()
		actual := console.buildSummary(time.Now())
		require.Equal(t, "staleness of the status and the registry", []bool{actual.Status.IsStale, actual.Registry.IsStale}, []bool{false, true})
		require.Equal(t, "survey count", source.callCount, int(defaultMaxFreshAge/PollInterval)+1)
		require.Equal(t, "staleness without surveys", console.buildSummary(time.Now().Add(defaultMaxFreshAge)).Status.IsStale, true)
	})
}

func BenchmarkRequest(b *testing.B) {
	for _, isEntangled := range []bool{false, true} {
		population := designPopulation
		population.IsEntangled = isEntangled
		b.Run(population.String(), func(b *testing.B) {
			server := startServer(b, newView(b, buildPopulation(population, true)))
			for _, path := range append(requestPaths, "signer?id=factory") {
				b.Run(path, func(b *testing.B) {
					var byteCount int
					for b.Loop() {
						byteCount = len(sendRequest(b, http.MethodGet, server.url+"api/"+path, "").body)
					}
					b.ReportMetric(float64(byteCount), "response-bytes")
				})
			}
			b.Run("index", func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					view := newView(b, buildPopulation(population, true))
					b.StartTimer()
					newRegistryIndex(view)
				}
			})
		})
	}
}
