package operations

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// outage leaves a group without a majority of active owners, but loses no write.
type outage struct {
	name      string
	nodeCount int
	// dead nodes stay down.
	dead, restarted, paused []topology.NodeID
}

var outages = []outage{
	{name: "power loss with a dead site", nodeCount: 6, dead: []topology.NodeID{4, 5}, restarted: []topology.NodeID{0, 1, 2, 3}},
	{name: "power loss with a dead site, in groups of five", nodeCount: 5, dead: []topology.NodeID{3, 4}, restarted: []topology.NodeID{0, 1, 2}},
	{name: "power loss with a dead site, in two groups", nodeCount: 12, dead: []topology.NodeID{4, 5, 10, 11}, restarted: []topology.NodeID{0, 1, 2, 3, 6, 7, 8, 9}},
	{name: "restart while a site is down", nodeCount: 6, dead: []topology.NodeID{4, 5}, restarted: []topology.NodeID{0}},
	{name: "pause while a site is down", nodeCount: 6, dead: []topology.NodeID{4, 5}, paused: []topology.NodeID{0}},
	{name: "pause beside a dead node, in groups of five", nodeCount: 5, dead: []topology.NodeID{0}, paused: []topology.NodeID{1, 2}},
	{name: "pause of all nodes", nodeCount: 6, paused: []topology.NodeID{0, 1, 2, 3, 4, 5}},
}

// inject returns a committee and a round in group 0 that the mesh accepted, without the dead nodes, before the outage.
func (o outage) inject(t *testing.T, mesh *meshtest.Mesh) (*demo.Committee, uint64) {
	t.Helper()
	committee := mesh.RegisterCommittee("eur")
	round := mesh.FindRound(committee, 0)
	mesh.KillNodes(o.dead...)
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.KillNodes(o.restarted...)
	meshtest.RequireNoError(t, mesh.Start(o.restarted...))
	if len(o.paused) > 0 {
		for _, id := range o.paused {
			mesh.GetProcess(id).Pause()
		}
		time.Sleep(host.MaxPauseDuration + time.Second)
		for _, id := range o.paused {
			mesh.GetProcess(id).Signal(syscall.SIGCONT)
		}
	}
	return committee, round
}

// requireFullService checks that the mesh accepts a new release, and remembers that of round.
func requireFullService(mesh *meshtest.Mesh, committee *demo.Committee, round uint64) {
	mesh.RequireReason(meshtest.SignFirst(committee, round+1000), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, round)
}

func needsResume(node meshclient.NodeStatus) bool  { return node.NeedsResume }
func needsRestore(node meshclient.NodeStatus) bool { return node.NeedsRestore }

func requireHold(t *testing.T, mesh *meshtest.Mesh, signed *certificate.Certificate) meshtest.Output {
	t.Helper()
	return mesh.RunCommand(exitHold, "verify", "--timeout", "2s", writeCertificate(t, signed))
}

func waitForMetric(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID, line string) {
	t.Helper()
	url := "http://" + mesh.LoadNode(id).Listen.Metrics + "/metrics"
	meshtest.WaitUntil(t, func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, http.NoBody)
		meshtest.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && !strings.Contains(string(body), "\n"+line+"\n") {
			return fmt.Errorf("%s lacks the line %q", url, line)
		}
		return err
	})
}

// The simulator checks how long this takes.
func TestDeclaredAnchorsRecoverUnattended(t *testing.T) {
	t.Parallel()
	for _, outage := range outages {
		t.Run(outage.name, func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, outage.nodeCount)
			committee, round := outage.inject(t, mesh)
			meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), slices.Concat(outage.restarted, outage.paused)...))
			requireFullService(mesh, committee, round)
		})
	}
}

func TestUndeclaredAnchorsHoldUntilResume(t *testing.T) {
	t.Parallel()
	for _, outage := range outages {
		t.Run(outage.name, func(t *testing.T) {
			t.Parallel()
			mesh, waiting := meshtest.StartUndeclaredMesh(t, outage.nodeCount), slices.Concat(outage.restarted, outage.paused)
			committee, round := outage.inject(t, mesh)
			mesh.WaitForStatus(needsResume, waiting...)
			requireHold(t, mesh, meshtest.SignFirst(committee, round))
			mesh.Resume()
			requireFullService(mesh, committee, round)
		})
	}
}

func TestWaitingGroupSaysWhatToRun(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 12)
	owners, committee := mesh.ListOwners(0, 1), mesh.RegisterCommittee("eur")
	round := mesh.FindRound(committee, 1)
	mesh.RunCommand(exitSuccess, "status").RequireText("anchors of 12 nodes, such as node-0, are undeclared", "anchorDirectory")
	mesh.RunCommand(exitSuccess, "resume").RequireText("No group waits")
	mesh.RunCommand(exitError, "resume", "--group", "2").RequireText("group 2 does not exist")

	mesh.KillNodes(owners...)
	mesh.RunCommand(exitError, "resume", "--yes", "--timeout", "500ms").RequireText("group 0 does not decide", "does not answer")
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.WaitForStatus(needsResume, owners...)
	advice := []string{"qcmesh resume", "qcmesh restore", "rolled back"}
	mesh.RunCommand(exitNegative, "status").RequireText(append(advice, "Group 1 waits for an operator")...)
	requireHold(t, mesh, meshtest.SignFirst(committee, round)).RequireText(advice...)
	waitForMetric(t, mesh, 6, "qcmesh_needs_resume 1")
	var status meshclient.Status
	mesh.RunCommand(exitNegative, "status", "--json").DecodeJSON(&status)
	if group := status.Groups[1]; !group.NeedsResume || group.NeedsRestore || !strings.Contains(group.Advice, "qcmesh restore --group 1") || len(status.Notes) != 1 {
		t.Fatalf("status is %+v, expected a group that needs a statement, and one note", status)
	}

	mesh.RunCommand(exitError, "resume").RequireText("needs --yes")
	mesh.RunCommand(exitSuccess, "resume", "--yes", "--group", "1").RequireText("Resumed groups [1]")
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.WaitForStatus(needsResume, mesh.ListOwners(0)...)
	var result restore.Resumption
	mesh.RunCommand(exitSuccess, "resume", "--yes", "--json").DecodeJSON(&result)
	meshtest.RequireEqual(t, "resumed groups", result.Groups, []topology.GroupID{0})
	mesh.RunCommand(exitSuccess, "status")
	waitForMetric(t, mesh, 6, "qcmesh_needs_resume 0")
}

func TestReplacementAfterAPowerLossNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	for _, id := range []topology.NodeID{0, 1} {
		mesh.KillNodes(id)
		mesh.RunCommand(exitSuccess, "topology", "replace", id.String()).RequireText("declare no anchors")
		mesh.StartNodes(id)
	}
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.KillNodes(mesh.ListOwners(0)...)
	meshtest.RequireNoError(t, mesh.Start(0, 1, 2, 3))
	mesh.WaitForStatus(needsResume, 0, 1, 2, 3)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	meshtest.RequireNoError(t, mesh.Start(4))
	mesh.Resume()
	requireFullService(mesh, committee, 1)
}
