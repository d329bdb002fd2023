package console

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	testToken      = "TESTTOKEN"
	testGroupCount = 100
	testReplicas   = 6
)

var (
	testSites        = []string{"amsterdam", "frankfurt", "zurich"}
	designPopulation = registrytest.Population{SignerCount: 20_000}
)

// fakeSource returns its fields, and counts the calls.
type fakeSource struct {
	mutex       sync.Mutex
	survey      *reports.Survey
	view        *admin.RegistryView
	registryErr error
	callCount   int
}

func (s *fakeSource) FetchSurvey(context.Context) *reports.Survey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount++
	return s.survey
}

func (s *fakeSource) FetchRegistry(context.Context) (*admin.RegistryView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount++
	return s.view, s.registryErr
}

// newSurvey describes 600 nodes, elapsed after start. Group 17 has lost its majority, and group 42 is overloaded and lacks an owner.
func newSurvey(start time.Time, elapsed time.Duration) *reports.Survey {
	survey := &reports.Survey{
		Mesh: "example", Counters: map[string]reports.Counters{},
		Status: &meshclient.Status{NodeCount: testGroupCount * testReplicas, Registry: meshclient.Incomplete, RegistrySize: 1843},
	}
	for id := range topology.GroupID(testGroupCount) {
		group := meshclient.GroupStatus{ID: id, Health: meshclient.Healthy}
		for slot := range testReplicas {
			index := int(id)*testReplicas + slot
			node := meshclient.NodeStatus{ID: topology.NodeID(index).String(), Endpoint: fmt.Sprintf("host-%d.example:7000", index/5), Site: testSites[slot%len(testSites)]}
			if id == 17 && slot < 3 || id == 42 && slot == 4 {
				node.Error, group.Health = "connection refused", meshclient.Degraded
			} else {
				node.Ready, node.RegistrySize, node.FreeDiskBytes = true, survey.Status.RegistrySize, 400<<30
				group.ReadyCount++
				load := (elapsed.Seconds() + 6*math.Sin(elapsed.Seconds()/40)) * float64(300+id*37%200)
				reasons := []*qcmeshv1.ReasonCount{{Reason: qcmeshv1.Reason_REASON_QUORUM_MET, Verdict: qcmeshv1.Verdict_VERDICT_ACCEPT, VoteCount: uint64(load), VerdictCount: uint64(load / 50)}}
				if id == 42 {
					reasons = append(reasons, &qcmeshv1.ReasonCount{Reason: qcmeshv1.Reason_REASON_OVERLOADED, Verdict: qcmeshv1.Verdict_VERDICT_HOLD, VoteCount: uint64(elapsed.Seconds() * 200)})
				}
				survey.Counters[node.ID] = reports.Counters{BootID: 1, ReceivedAt: start.Add(elapsed), Reasons: reasons}
			}
			group.Nodes = append(group.Nodes, node)
		}
		if group.ToleratedFailureCount = max(group.ReadyCount-4, 0); group.ReadyCount < 4 {
			group.Health = meshclient.Unavailable
		}
		survey.Status.Groups, survey.Status.ReadyCount = append(survey.Status.Groups, group), survey.Status.ReadyCount+group.ReadyCount
	}
	return survey
}

// newLog registers eur-settlement, which is disabled: three members are clones, two descend from a revoked machine, and one has equivocated.
func newLog(t testing.TB) *registrytest.Log {
	log := registrytest.NewLog(t, testGroupCount)
	update := &registry.Update{
		Committees: []registry.Committee{{Name: "eur-settlement", Epoch: 4, Threshold: 7}},
		Lineage: []registry.Declaration{
			{ID: "image/signer-2026"}, {ID: "snapshot/0412", Parents: []string{"image/signer-2026"}}, {ID: "hsm/stolen"},
		},
	}
	for index, parent := range []string{"snapshot/0412", "snapshot/0412", "image/signer-2026", "hsm/stolen", "hsm/stolen", "", "", "", "", "", ""} {
		id := fmt.Sprintf("bank-%02d/approver", index)
		if parent == "" {
			parent = fmt.Sprintf("hsm/bank-%02d", index)
			update.Lineage = append(update.Lineage, registry.Declaration{ID: parent})
		}
		update.Lineage = append(update.Lineage, registry.Declaration{ID: id, Parents: []string{parent}, PublicKey: registrytest.DerivePublicKey(id)})
		update.Committees[0].Members = append(update.Committees[0].Members, id)
	}
	log.Apply(update, &registry.Update{RevokedSigners: []string{"hsm/stolen"}})
	const accused = "bank-07/approver"
	proof := certificate.Evidence{Mesh: registrytest.Mesh, PublicKey: registrytest.DerivePublicKey(accused), Key: certificate.Key{Committee: "eur-settlement", Epoch: 4, Round: 9}}
	for index := range proof.Statements {
		signed := certificate.Certificate{Key: proof.Key, HeadDigest: certificate.Digest{byte(index)}}
		signed.Sign(registrytest.Mesh, registrytest.DerivePrivateKey(accused))
		proof.Statements[index].HeadDigest, proof.Statements[index].Signature = signed.HeadDigest, signed.Signatures[0].Signature
	}
	log.AppendEntry(registry.Entry{Evidence: []certificate.Evidence{proof}})
	return log
}

// newView returns the registry of newLog after updates, with every change stored.
func newView(t testing.TB, updates ...*registry.Update) *admin.RegistryView {
	log := newLog(t)
	log.Apply(updates...)
	log.CompleteBarriers()
	view, err := admin.NewRegistryView(log.State, admin.ListLoggedProofs(log.State))
	require.NoError(t, err)
	return view
}

// buildPopulation declares population and its committees. With hasCommonRoot, all signers descend from "factory".
func buildPopulation(population registrytest.Population, hasCommonRoot bool) *registry.Update {
	update := population.BuildUpdate(registrytest.DeriveFakeKey)
	if hasCommonRoot {
		for index := range update.Lineage {
			if len(update.Lineage[index].Parents) == 0 {
				update.Lineage[index].Parents = []string{"factory"}
			}
		}
		update.Lineage = append([]registry.Declaration{{ID: "factory"}}, update.Lineage...)
	}
	return update
}

// testServer is a console that polls only when a test calls pollMesh or pollRegistry.
type testServer struct {
	*Console
	t      testing.TB
	source *fakeSource
	url    string
	stop   func()
}

// startServer serves view, and a full history of newSurvey.
func startServer(t testing.TB, view *admin.RegistryView) *testServer {
	source := &fakeSource{view: view}
	listener, err := Listen("localhost:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	server, result := &testServer{Console: New(source), t: t, source: source, url: FormatURL(listener.Addr(), testToken)}, make(chan error)
	server.maxFreshAge = time.Hour // A slow machine must not make the data stale.
	start := time.Now().Add(-historyDuration)
	for elapsed := time.Duration(0); elapsed <= historyDuration; elapsed += 10 * time.Second {
		source.survey = newSurvey(start, elapsed)
		server.mesh.Store(newMeshSnapshot(server.mesh.Load(), source.survey, start.Add(elapsed)))
	}
	server.pollRegistry(ctx)
	go func() { result <- server.Serve(ctx, listener, testToken) }()
	server.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(server.stop)
	return server
}

type response struct {
	status int
	header http.Header
	body   string
}

// sendRequest uses the URL's own host if host is empty.
func sendRequest(t testing.TB, method, url, host string) response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	request.Host = host
	received, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{received.StatusCode, received.Header, string(body)}
}

func fetchJSON[Result any](server *testServer, path string) (result Result) {
	server.t.Helper()
	received := sendRequest(server.t, http.MethodGet, server.url+"api/"+path, "")
	require.Equal(server.t, "status of "+path+": "+strings.TrimSpace(received.body[:min(len(received.body), 200)]), received.status, http.StatusOK)
	require.NoError(server.t, json.Unmarshal([]byte(received.body), &result))
	return result
}
