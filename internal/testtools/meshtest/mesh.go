package meshtest

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

const logTailBytes = 800

// Mesh is a running mesh. Its methods end the test on failure.
type Mesh struct {
	*supervisor.Supervisor
	t testing.TB
}

// StartMesh returns a ready mesh that lasts until the test ends. A failed test
// prints the end of each node's log. The anchors are declared. The groups have
// six owners if six divides nodeCount, and otherwise five.
func StartMesh(t testing.TB, nodeCount int) *Mesh {
	t.Helper()
	return StartMeshWith(t, meshdirectory.Options{NodeCount: nodeCount})
}

// StartUndeclaredMesh is StartMesh with undeclared anchors, as after `init --hosts`.
func StartUndeclaredMesh(t testing.TB, nodeCount int) *Mesh {
	t.Helper()
	replicas, err := meshdirectory.ChooseReplicas(nodeCount, false)
	RequireNoError(t, err)
	return StartMeshWith(t, meshdirectory.Options{NodeCount: nodeCount, Replicas: replicas, Hosts: []meshdirectory.Host{{Name: meshdirectory.LoopbackHost}}})
}

// StartMeshWith is StartMesh for any options but the base port. It declares the anchors of a mesh without options.Hosts.
func StartMeshWith(t testing.TB, options meshdirectory.Options) *Mesh {
	t.Helper()
	executable := GetExecutable(t)
	options.IsTestMesh = len(options.Hosts) == 0
	temporary, err := supervisor.StartTemporaryMesh(NewContext(t), executable, options)
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, temporary.Close()) })
	return superviseMesh(t, &temporary.Supervisor)
}

// CreateMesh is StartMeshWith that starts no node. It reserves ports for addedNodeCount more.
func CreateMesh(t testing.TB, options meshdirectory.Options, addedNodeCount int) *Mesh {
	t.Helper()
	ports, err := supervisor.ReservePorts(options.NodeCount + addedNodeCount)
	RequireNoError(t, err)
	t.Cleanup(ports.Release)
	options.Directory, options.BasePort, options.IsTestMesh = t.TempDir(), ports.BasePort, len(options.Hosts) == 0
	RequireNoError(t, meshdirectory.Init(options))
	return OpenMesh(t, options.Directory)
}

// OpenMesh is StartMesh for an existing mesh directory. It starts no node.
func OpenMesh(t testing.TB, meshDirectory string) *Mesh {
	t.Helper()
	return superviseMesh(t, &supervisor.Supervisor{Executable: GetExecutable(t), Directory: meshDirectory})
}

func superviseMesh(t testing.TB, supervisor *supervisor.Supervisor) *Mesh {
	// The first call registers the removal of all of the test's directories, which must run after the nodes have stopped.
	t.TempDir()
	t.Cleanup(func() {
		for _, process := range supervisor.ListProcesses() {
			if t.Failed() {
				content, _ := os.ReadFile(process.LogPath)
				t.Logf("log of %s:\n%s", process.ID, content[max(0, len(content)-logTailBytes):])
			}
		}
		supervisor.StopAll()
	})
	return &Mesh{Supervisor: supervisor, t: t}
}

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// ListOwners returns the nodes of groups in a mesh with groups of five.
func ListOwners(groups ...topology.GroupID) []topology.NodeID {
	return topology.Layout{Replicas: meshdirectory.PreviousDefaultReplicas}.ListOwners(groups...)
}

// ListOwners returns the nodes of groups, for any group size.
func (m *Mesh) ListOwners(groups ...topology.GroupID) []topology.NodeID {
	m.t.Helper()
	return m.loadAdminDirectory().GetLayout().ListOwners(groups...)
}

// RunCommand is the package's RunCommand with --directory set to the mesh.
func (m *Mesh) RunCommand(expectedStatus int, arguments ...string) Output {
	m.t.Helper()
	return RunCommand(m.t, expectedStatus, append([]string{"--directory", m.Directory}, arguments...)...)
}

// RequireTimeoutText runs a command whose short --timeout must end it at the step that text names.
// Each run must fail. It is repeated if the timeout ended an earlier step.
func (m *Mesh) RequireTimeoutText(text string, arguments ...string) {
	m.t.Helper()
	const exitError = 2
	WaitUntil(m.t, func() error {
		output := m.RunCommand(exitError, arguments...)
		if !strings.Contains(output.Stderr, text) && strings.Contains(output.Stderr, context.DeadlineExceeded.Error()) {
			return fmt.Errorf("the command printed %q, expected %q", output.Stderr, text)
		}
		output.RequireText(text)
		return nil
	})
}

// OpenClient returns a new client, and the API endpoints in node order.
func (m *Mesh) OpenClient() (*client.Client, []string) {
	m.t.Helper()
	return OpenClient(m.t, meshdirectory.GetClientDirectory(m.Directory))
}

// OpenClient is Mesh.OpenClient for the identity in clientDirectory.
func OpenClient(t testing.TB, clientDirectory string) (*client.Client, []string) {
	t.Helper()
	config, err := client.LoadConfig(clientDirectory)
	RequireNoError(t, err)
	config.ObserveCall = ForbidSecondAcceptances(t)
	opened, err := client.New(config)
	RequireNoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened, config.Endpoints
}

// ForbidSecondAcceptances returns a client.Config.ObserveCall that fails t if the client withholds the acceptance
// of a second digest. The test would otherwise see only a hold.
func ForbidSecondAcceptances(t testing.TB) func(client.Outcome) {
	return func(outcome client.Outcome) {
		if outcome.Result != nil && outcome.Result.Reason == certificate.ReasonRollbackDetected {
			t.Errorf("%s: both digests were accepted, and the client has withheld the second", outcome.Key)
		}
	}
}

// OpenAdmin returns a new administrator.
func (m *Mesh) OpenAdmin() *admin.Admin {
	m.t.Helper()
	opened, err := admin.Open(m.Directory)
	RequireNoError(m.t, err)
	opened.Timeout = Timeout
	m.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// ApplyUpdate returns once update is stored.
func (m *Mesh) ApplyUpdate(update *registry.Update) {
	m.t.Helper()
	_, err := m.OpenAdmin().Apply(m.t.Context(), update)
	RequireNoError(m.t, err)
}

// RegisterCommittee registers epoch 1 of a committee of new, independent signers.
func (m *Mesh) RegisterCommittee(name string) *demo.Committee {
	m.t.Helper()
	committee := demo.NewCommittee(meshdirectory.DefaultMesh, name)
	m.ApplyUpdate(committee.BuildUpdate())
	return committee
}

// SignFirst returns a quorum certificate signed by members 0 to 6.
func SignFirst(committee *demo.Committee, round uint64) *certificate.Certificate {
	return committee.SignRelease(round, "first", 0, demo.Threshold)
}

// SignConflict returns one for another digest, signed by members 4 to 10.
func SignConflict(committee *demo.Committee, round uint64) *certificate.Certificate {
	return committee.SignRelease(round, "conflict", demo.MemberCount-demo.Threshold, demo.MemberCount)
}

// FindRound returns the lowest round of committee that group owns.
func (m *Mesh) FindRound(committee *demo.Committee, group topology.GroupID) uint64 {
	m.t.Helper()
	state, err := m.OpenAdmin().FetchRegistry(m.t.Context())
	RequireNoError(m.t, err)
	stripes := state.FindEpoch(committee.Name, committee.Epoch).Stripes
	for round := range uint64(1000) {
		if stripes.Locate(certificate.Key{Committee: committee.Name, Epoch: committee.Epoch, Round: round}) == group {
			return round
		}
	}
	m.t.Fatalf("committee %q is on groups %v, expected one to be %d", committee.Name, stripes, group)
	return 0
}

// RequireReason verifies signed, retrying holds, and checks the result's reason.
func (m *Mesh) RequireReason(signed *certificate.Certificate, expected certificate.Reason) *certificate.Result {
	m.t.Helper()
	verifier, _ := m.OpenClient()
	result, err := verifier.Verify(NewContext(m.t), signed)
	RequireNoError(m.t, err)
	if result.Reason != expected {
		m.t.Fatalf("%s: reason is %s, expected %s: %+v", signed.Key, result.Reason, expected, result)
	}
	return result
}

// KillNodes sends SIGKILL to the nodes and waits for their exits.
func (m *Mesh) KillNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		m.GetProcess(id).Kill()
	}
}

// StopNodes sends SIGTERM to the nodes and waits for their exits. Unlike after a kill, data/ alone then has every commit.
func (m *Mesh) StopNodes(ids ...topology.NodeID) {
	var stops sync.WaitGroup
	for _, id := range ids {
		stops.Go(m.GetProcess(id).Stop)
	}
	stops.Wait()
}

// StartNodes starts stopped nodes and waits until they are ready.
func (m *Mesh) StartNodes(ids ...topology.NodeID) {
	m.t.Helper()
	RequireNoError(m.t, m.Start(ids...))
	RequireNoError(m.t, m.WaitUntilReady(NewContext(m.t), ids...))
}
