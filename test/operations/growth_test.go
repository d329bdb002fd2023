package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const addedOwner topology.NodeID = 5_000_000

func readNotes(mesh *meshtest.Mesh) string {
	var status meshclient.Status
	mesh.RunCommand(exitSuccess, "status", "--json").DecodeJSON(&status)
	return fmt.Sprint(status.Notes)
}

func countAcceptances(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) (count uint64) {
	verifier, _ := mesh.OpenClient()
	status, err := verifier.Service(mesh.LoadNode(id).Listen.API).GetStatus(meshtest.NewContext(t), new(qcmeshv1.GetStatusRequest))
	require.NoError(t, err)
	for _, reason := range status.Usage.ReasonCounts {
		if reason.Verdict == qcmeshv1.Verdict_VERDICT_ACCEPT {
			count += reason.VoteCount
		}
	}
	return count
}

// startCheckedLoad repeats a load until the returned function runs. That waits for the last one, and checks each recorded history.
func startCheckedLoad(t *testing.T, mesh *meshtest.Mesh) (stop func()) {
	var isStopped atomic.Bool
	var runs errgroup.Group
	var historyPaths []string
	directory := t.TempDir()
	runs.Go(func() error {
		for !isStopped.Load() {
			path := filepath.Join(directory, fmt.Sprint("history-", len(historyPaths)))
			historyPaths = append(historyPaths, path)
			output, err := exec.CommandContext(t.Context(), mesh.Executable, "--directory", mesh.Directory, "load", "--yes", "--rate=100", "--duration=15s",
				"--committees=4", "--signers=44", "--clients=3", "--history", path).CombinedOutput()
			if err != nil {
				return fmt.Errorf("qcmesh load: %w:\n%s", err, output)
			}
		}
		return nil
	})
	return func() {
		isStopped.Store(true)
		require.NoError(t, runs.Wait())
		for _, path := range historyPaths {
			meshtest.RunCommand(t, exitSuccess, "check", path)
		}
	}
}

func TestGrowthUnderLoadKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartGrowableMesh(t, 2, 2)
	mesh.RunCommand(exitSuccess, "status").RequireText("tolerate no silent rollback", "qcmesh topology grow")
	stopLoad := startCheckedLoad(t, mesh)
	waitForVotes := func(id topology.NodeID) {
		earlierCount := countAcceptances(t, mesh, id)
		meshtest.WaitUntil(t, func() error {
			if count := countAcceptances(t, mesh, id) - earlierCount; count < 20 {
				return fmt.Errorf("%s has cast %d further votes, expected 20", id, count)
			}
			return nil
		})
	}
	waitForVotes(0)

	rollBack := mesh.BackUpDisks(1)
	mesh.BeginGrowth()
	mesh.RunCommand(exitSuccess, "status").RequireText("step 1 of 9")
	mesh.RunCommand(exitError, "topology", "add", "--nodes=5").RequireText("topology grow")
	mesh.FinishGrowth()
	require.Equal(t, "notes", readNotes(mesh), "[]")
	// The clients were started with five owners, and one owner returns to a disk from that time.
	waitForVotes(addedOwner)
	rollBack()
	require.NoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), 1))
	mesh.KillNodes(0, 2)
	waitForVotes(addedOwner)
	mesh.StartNodes(0, 2)
	stopLoad()
}

func TestGrownMeshServesEveryCommand(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartGrowableMesh(t, 1, 7)
	committee, directory := mesh.RegisterCommittee("eur"), t.TempDir()
	oldAdmin, auditor := filepath.Join(directory, "old"), filepath.Join(directory, "auditor")
	require.NoError(t, os.CopyFS(meshdirectory.GetAdminDirectory(oldAdmin), os.DirFS(meshdirectory.GetAdminDirectory(mesh.Directory))))
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", meshdirectory.GetClientDirectory(auditor))
	signed, receipts := writeCertificate(t, meshtest.SignFirst(committee, 0)), []string{filepath.Join(directory, "five.json"), filepath.Join(directory, "six.json")}
	mesh.RunCommand(exitSuccess, "verify", signed, "--receipt", receipts[0])

	mesh.BeginGrowth()
	mesh.RunCommand(exitError, "topology", "grow", "--hosts", meshtest.WriteFile(t, "hosts", "127.0.0.9\n")).RequireText("already on host")
	mesh.RunCommand(exitSuccess, "topology", "replace", addedOwner.String())
	mesh.FinishGrowth()
	mesh.RunCommand(exitSuccess, "topology", "grow").RequireText(addedOwner.String())
	for _, id := range mesh.ListOwners(0) {
		layout, err := credentials.GetLayout(mesh.LoadNode(id).Credentials.GetLeaf())
		require.NoError(t, err)
		require.Equal(t, "certified layout of "+id.String(), layout, topology.GrownLayout)
	}

	mesh.KillNodes(0, 1)
	mesh.RunCommand(exitSuccess, "verify", signed, "--receipt", receipts[1])
	mesh.StartNodes(0, 1)
	export := filepath.Join(directory, "registry.jsonl")
	meshtest.RunCommand(t, exitSuccess, "--directory", auditor, "registry", "export", "--output", export)
	meshtest.RunCommand(t, exitSuccess, "receipt", "verify", receipts[0], receipts[1], "--registry", export, "--ca", filepath.Join(mesh.Directory, "client", "ca.pem")).
		RequireText("3 of 5 owners", "4 of 6 owners", addedOwner.String())
	meshtest.RunCommand(t, exitSuccess, "--directory", auditor, "status").RequireText("6/6")
	backup := filepath.Join(directory, "backup")
	meshtest.RunCommand(t, exitSuccess, "--directory", auditor, "backup", "create", backup)
	meshtest.RunCommand(t, exitSuccess, "rehearse", backup, "--output", filepath.Join(directory, "rehearsal")).RequireText("groups of 6")
	meshtest.RunCommand(t, exitError, "--directory", oldAdmin, "topology", "activate").RequireText("--adopt " + addedOwner.String())

	mesh.RunCommand(exitSuccess, "identity", "revoke", addedOwner.String(), "--force")
	mesh.KillNodes(addedOwner)
	mesh.RunCommand(exitSuccess, "topology", "replace", addedOwner.String())
	mesh.StartNodes(addedOwner)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes=6").RequireText("node-9", "node-5000001")
	mesh.StartNodes(mesh.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	usd := mesh.RegisterCommittee("usd")
	mesh.RequireReason(meshtest.SignFirst(usd, mesh.FindRound(usd, 1)), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "restore", "--all", "--confirm-stopped", addedOwner.String())
	mesh.RequireReason(meshtest.SignFirst(committee, 2), certificate.ReasonSealed)
}

func TestRotationFromBeforeTheGrowthKeepsSixOwners(t *testing.T) {
	t.Parallel()
	mesh, oldAdmin := meshtest.StartGrowableMesh(t, 1, 1), t.TempDir()
	require.NoError(t, os.CopyFS(meshdirectory.GetAdminDirectory(oldAdmin), os.DirFS(meshdirectory.GetAdminDirectory(mesh.Directory))))
	mesh.BeginGrowth()
	mesh.FinishGrowth()
	rotate := []string{"--directory", oldAdmin, "authority", "rotate", "--recovery-key", filepath.Join(mesh.Directory, "recovery-key.pem"), "--discard-address-book", "--yes"}
	meshtest.RunCommand(t, exitError, rotate...).RequireText(addedOwner.String(), "--adopt")
	meshtest.RunCommand(t, exitSuccess, append(rotate, "--adopt", addedOwner.String())...)
	meshtest.RunCommand(t, exitSuccess, "--directory", oldAdmin, "status").RequireText("6/6", "step 2 of 9")
	meshtest.RunCommand(t, exitSuccess, "--directory", oldAdmin, "topology", "grow")
}

func TestGrowthRenewsTheLocalClientIdentities(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartGrowableMesh(t, 1, 1)
	mesh.BeginGrowth()
	mesh.FinishGrowth()
	mesh.RunCommand(exitSuccess, "topology", "grow").RequireText("qcmesh identity renew", "only two lying owners")
	for _, directory := range []string{meshdirectory.GetClientDirectory(mesh.Directory), meshdirectory.GetAdminDirectory(mesh.Directory)} {
		identity, err := credentials.LoadCredentials(directory)
		require.NoError(t, err)
		layout, err := credentials.GetLayout(identity.GetLeaf())
		require.NoError(t, err)
		require.Equal(t, "certified layout of "+directory, layout, topology.GrownLayout)
	}
}

// The first run was killed after it had signed step 2, and an owner stops before the second.
func TestRerunOfAGrowthPublishesNoStepWhileAnOwnerIsDown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartGrowableMesh(t, 1, 1)
	mesh.BeginGrowth()
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.RequireTimeoutText(addedOwner.String(), "ca", "retire", "--timeout", "1s")
	require.NoError(t, mesh.Start(addedOwner))
	files, err := meshdirectory.LoadMesh(mesh.Directory)
	require.NoError(t, err)
	session := mesh.OpenAdmin()
	require.NoError(t, session.WaitForNodes(meshtest.NewContext(t), []topology.NodeID{addedOwner}, func(*qcmeshv1.GetStatusResponse) error { return nil }))
	listedVersion := files.AddressBook.Version
	mesh.KillNodes(4)
	require.NoError(t, files.AdvanceGrowth())

	mesh.RequireTimeoutText("the growth has stopped at step 1 of 9", "topology", "grow", "--timeout", "2s")
	status := session.FetchStatuses(meshtest.NewContext(t), []topology.NodeID{0})[0]
	require.Equal(t, "the address book version of node-0", status.Response.GetAddressBookVersion(), listedVersion)
	require.NoError(t, mesh.Start(4))
	mesh.RunCommand(exitSuccess, "topology", "grow").RequireText("Every group has 6 owners")
}
