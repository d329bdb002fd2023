package operations

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func pruneEpoch(mesh *meshtest.Mesh, committee *demo.Committee) {
	ranges := []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds}}
	mesh.ApplyUpdate(&registry.Update{Seals: ranges, Prunes: ranges})
}

func registerNextEpoch(mesh *meshtest.Mesh, committee *demo.Committee) *demo.Committee {
	next := *committee
	next.Epoch++
	mesh.ApplyUpdate(next.BuildUpdate())
	return &next
}

func requirePrunedRefusal(t *testing.T, verifier *client.Client, signed *certificate.Certificate) {
	t.Helper()
	result, err := verifier.Verify(meshtest.NewContext(t), signed)
	meshtest.RequireNoError(t, err)
	if result.Reason != certificate.ReasonSealed || !result.HistoryIncomplete {
		t.Fatalf("%s got %+v, expected a sealed key with an incomplete history", signed.Key, result)
	}
}

func waitForGroupExit(t *testing.T, mesh *meshtest.Mesh, group topology.GroupID) {
	t.Helper()
	for _, id := range meshtest.ListOwners(group) {
		select {
		case <-mesh.GetProcess(id).Done():
			waitForLog(t, mesh, id, "is retired")
		case <-meshtest.NewContext(t).Done():
			t.Fatalf("%s still runs, expected it to exit", id)
		}
	}
}

// openClientsInBothModes returns clients whose configuration lists every current node.
func openClientsInBothModes(t *testing.T, mesh *meshtest.Mesh) (clients []*client.Client, config client.Config) {
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	for _, config.Coordinated = range []bool{false, true} {
		opened, err := client.New(config)
		meshtest.RequireNoError(t, err)
		t.Cleanup(func() { _ = opened.Close() })
		clients = append(clients, opened)
	}
	return clients, config
}

func requirePrunedKeyOverJSON(t *testing.T, config *tls.Config, endpoint string, runningEndpoints []string, signed *certificate.Certificate) {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone()}}
	defer httpClient.CloseIdleConnections()
	service := qcmeshv1connect.NewVerifierServiceClient(httpClient, "https://"+endpoint, connect.WithProtoJSON())
	response, err := service.Verify(t.Context(), &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed)})
	meshtest.RequireNoError(t, err)
	if response.Reason != qcmeshv1.Reason_REASON_SEALED || !response.HistoryIncomplete {
		t.Errorf("Verify at %s returned %v, expected a sealed key with an incomplete history", endpoint, response)
	}
	record, err := service.GetRecord(t.Context(), &qcmeshv1.GetRecordRequest{Committee: signed.Committee, Epoch: signed.Epoch, Round: signed.Round})
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "historyIncomplete of the record", record.HistoryIncomplete, true)

	mesh, err := service.GetTopology(t.Context(), new(qcmeshv1.GetTopologyRequest))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "retiredGroups", mesh.RetiredGroups, []uint32{1})
	for index, node := range mesh.Nodes { // The first release's client finds owners by index.
		if node.Group != uint32(index/meshdirectory.PreviousDefaultReplicas) || !slices.Contains(runningEndpoints, node.Endpoint) {
			t.Errorf("nodes[%d] is %v, expected the group of that index and an endpoint that runs", index, node)
		}
	}
}

func TestRetiredGroupIsNoLongerNeeded(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 15)
	old := mesh.RegisterCommittee("eur")
	beforeRelease := time.Now().Format(time.RFC3339Nano)
	signed := meshtest.SignFirst(old, mesh.FindRound(old, 1))
	informedClients, config := openClientsInBothModes(t, mesh)
	newClients, _ := openClientsInBothModes(t, mesh)
	for _, verifier := range informedClients { // They cache the placement on group 1.
		_, err := verifier.Verify(meshtest.NewContext(t), signed)
		meshtest.RequireNoError(t, err)
	}
	mesh.RunCommand(exitError, "topology", "retire", "3").RequireText("group 3 does not exist")
	mesh.RunCommand(exitError, "topology", "retire", "0").RequireText("group 0 cannot be retired")
	mesh.RunCommand(exitError, "topology", "retire", "1").RequireText("group 1 is not drained")
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	mesh.RunCommand(exitError, "topology", "retire", "1").RequireText(`not entirely pruned, such as committee "eur" epoch 1`)
	current := registerNextEpoch(mesh, old)
	pruneEpoch(mesh, old)
	afterRelease := takeTimestamp()
	mesh.RunCommand(exitSuccess, "topology", "retire", "1").RequireText("Retired groups [1]", "node-5", "node-9")
	waitForGroupExit(t, mesh, 1)
	auditor := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", meshdirectory.GetClientDirectory(auditor))
	for _, directory := range []string{mesh.Directory, auditor} {
		meshtest.RequireEqual(t, "rounds since the retired group's release", listAcceptedRounds(t, directory, exitReconcile, "--since", beforeRelease), nil)
		meshtest.RequireEqual(t, "rounds after the retired group's release", listAcceptedRounds(t, directory, exitSuccess, "--since", afterRelease), nil)
	}

	for _, verifier := range slices.Concat(informedClients, newClients) {
		requirePrunedRefusal(t, verifier, signed)
		meshtest.RequireNoError(t, verifier.Connect(meshtest.NewContext(t)))
	}
	_, endpoints := mesh.OpenClient()
	meshtest.RequireEqual(t, "endpoint count", len(endpoints), 10)
	for _, endpoint := range []string{endpoints[0], endpoints[9]} {
		requirePrunedKeyOverJSON(t, config.TLS, endpoint, endpoints, signed)
	}
	// Both barriers concern members of the pruned epoch.
	quarantineSharedMembers(t, mesh, current, mesh.FindRound(current, 2))
	member := current.BuildUpdate().Committees[0].Members[0]
	mesh.ApplyUpdate(&registry.Update{Lineage: []registry.Declaration{{ID: "image"}, {ID: member, Parents: []string{"image"}}}})

	mesh.RunCommand(exitSuccess, "status").RequireText("10 of 10 ready")
	observer := t.TempDir()
	meshtest.RequireNoError(t, os.CopyFS(meshdirectory.GetClientDirectory(observer), os.DirFS(meshdirectory.GetClientDirectory(mesh.Directory))))
	meshtest.RunCommand(t, exitSuccess, "status", "--directory", observer).RequireText("10 of 10 ready")
	var described membership.Topology
	mesh.RunCommand(exitSuccess, "topology", "--json").DecodeJSON(&described)
	meshtest.RequireEqual(t, "group 1", described.Groups[1], membership.Group{ID: 1, State: membership.GroupRetired, EpochCount: 1, Nodes: []membership.Node{}})
	mesh.RunCommand(exitError, "topology", "replace", "node-5").RequireText("retired")
	mesh.RunCommand(exitError, "restore", "--group", "1").RequireText("retired")

	// This is how `up` starts the mesh.
	mesh.StopAll()
	ids, err := meshdirectory.ListNodes(mesh.Directory, "")
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "nodes to start", ids, meshtest.ListOwners(0, 2))
	mesh.StartNodes(ids...)

	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5").RequireText("node-15", "node-19")
	mesh.StartNodes(meshtest.ListOwners(3)...)
	mesh.RunCommand(exitSuccess, "topology", "activate").RequireText("Activated groups [3]")
	added := mesh.RegisterCommittee("usd")
	mesh.RunCommand(exitSuccess, "committee", "usd").RequireText("on groups [0 2 3]")
	mesh.RequireReason(meshtest.SignFirst(added, mesh.FindRound(added, 3)), certificate.ReasonQuorumMet)
}

func TestGroupThatIsRetiredWhileStoppedMayHaveReleasesUpToItsRetirement(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	registerNextEpoch(mesh, old)
	pruneEpoch(mesh, old)
	mesh.KillNodes(meshtest.ListOwners(1)...)
	beforeRetirement := takeTimestamp()
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes")
	listAcceptedRounds(t, mesh.Directory, exitReconcile, "--since", beforeRetirement)
	listAcceptedRounds(t, mesh.Directory, exitSuccess, "--since", time.Now().Add(meshdirectory.ClockTolerance+time.Second).Format(time.RFC3339Nano))
}

func TestRestoreFromBeforeTheDrainDoesNotNeedTheRetiredGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	first := mesh.RegisterCommittee("eur")
	signed := meshtest.SignFirst(first, mesh.FindRound(first, 1))
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0)...)
	mesh.KillNodes(5)
	oldMachine := copyMachine(t, mesh, 5)
	second := registerNextEpoch(mesh, first)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	pruneEpoch(mesh, first)
	pruneEpoch(mesh, second)
	mesh.KillNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes")

	mesh.KillNodes(meshtest.ListOwners(0)...)
	removeAnchors(t, mesh, meshtest.ListOwners(0)...)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore")
	verifier, _ := mesh.OpenClient()
	requirePrunedRefusal(t, verifier, signed)
	mesh.RunCommand(exitSuccess, "topology").RequireText("Group 1: retired, 1 committee epochs, 0 of them open, 0 not pruned")

	meshtest.RunCommand(t, exitSuperseded, "node", "--directory", oldMachine, "--id", "node-5").RequireText("group 1 is retired")
	mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, second), 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "status").RequireText("5 of 5 ready")
}

// No witness of group 1 remains that has its reports.
func TestGroupThatLostItsWitnessesHoldsAfterARollback(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartUndeclaredMesh(t, 15), meshtest.ListOwners(1)
	mesh.RunCommand(exitSuccess, "topology", "drain", "2")
	committee, images := mesh.RegisterCommittee("eur"), t.TempDir()
	round := mesh.FindRound(committee, 1)
	mesh.KillNodes(owners...)
	for _, id := range owners {
		meshtest.RequireNoError(t, os.CopyFS(config.GetNodeDirectory(images, id), os.DirFS(config.GetNodeDirectory(mesh.Directory, id))))
	}
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.Resume()
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.KillNodes(meshtest.ListOwners(1, 2)...)
	mesh.RunCommand(exitSuccess, "topology", "retire", "2", "--yes")

	for _, id := range owners {
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetNodeDirectory(mesh.Directory, id), config.GetNodeDirectory(images, id)))
	}
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.WaitForStatus(needsOperator, owners...)
	requireHold(t, mesh, meshtest.SignConflict(committee, round))
}

// startMeshWithBlockedTransfer returns a mesh whose drained group 1 has statements for group 2, which has no majority.
func startMeshWithBlockedTransfer(t *testing.T) *meshtest.Mesh {
	mesh := meshtest.StartMesh(t, 15)
	committee := mesh.RegisterCommittee("eur")
	pruneEpoch(mesh, committee)
	verifier, _ := mesh.OpenClient()
	for round := range uint64(100) { // About a sixth of these keys move from group 1 to group 2.
		requirePrunedRefusal(t, verifier, meshtest.SignFirst(committee, 1+round))
	}
	mesh.KillNodes(10, 11, 12)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	return mesh
}

func TestRetireWaitsForTheTransferOfStatements(t *testing.T) {
	t.Parallel()
	mesh := startMeshWithBlockedTransfer(t)
	mesh.RequireTimeoutText("has not sent its statements", "topology", "retire", "1", "--timeout=2s")
	mesh.KillNodes(13, 14)
	mesh.StartNodes(meshtest.ListOwners(2)...)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1")
}

func TestRetireKeepsWaitingForNodesThatStopAnswering(t *testing.T) {
	t.Parallel()
	mesh, isKilled := startMeshWithBlockedTransfer(t), false
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	operator := mesh.OpenAdmin()
	operator.ReportProgress = func(format string, arguments ...any) {
		switch {
		case !strings.Contains(fmt.Sprintf(format, arguments...), "has not sent its statements"):
		case isKilled:
			cancel()
		default:
			mesh.KillNodes(meshtest.ListOwners(1)...)
			isKilled = true
		}
	}
	_, err := membership.New(operator).RetireGroups(ctx, []topology.GroupID{1}, nil)
	require.ErrorContains(t, err, "has not sent its statements")
	mesh.RunCommand(exitError, "topology", "retire", "1").RequireText("groups [1] have no running majority")
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes").RequireText("node-5")
}
