package operations

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func requireNoExit(t *testing.T, mesh *meshtest.Mesh) {
	t.Helper()
	for _, process := range mesh.ListProcesses() {
		if process.HasExited() {
			t.Fatal(process.DescribeExit())
		}
	}
}

func listSetAsideManifests(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(config.GetDataDirectory(mesh.Directory, id), "set-aside-*", "MANIFEST"))
	meshtest.RequireNoError(t, err)
	return paths
}

func TestBackupWithAbandonedIncarnationsIsAnOrdinaryOldDisk(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	rollBackMesh := mesh.BackUpDisks(owners...)
	for range 3 {
		mesh.KillNodes(1, 2)
		mesh.StartNodes(1, 2)
	}
	rollBackNode := mesh.BackUpDisks(0)
	rollBackMesh()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all")

	rollBackNode()
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
	requireNoExit(t, mesh)
	mesh.KillNodes(3, 4)
	requireSealedUntilNextEpoch(t, mesh, committee, 1, 0)
}

func TestDisksWithAnAbandonedRegistryLogAreSetAside(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	equivocating := mesh.RegisterCommittee("before-backup")
	rollBackMesh := mesh.BackUpDisks(meshtest.ListOwners(0, 1)...)
	quarantineSharedMembers(t, mesh, equivocating, 1)
	waitForStoredEvidence(t, mesh, 0)
	waitForStoredEvidence(t, mesh, 9)
	rollBackNodes := mesh.BackUpDisks(0, 9)
	removeReceivedFiles(t, mesh)
	rollBackMesh()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all")

	rollBackNodes()
	meshtest.WaitUntil(t, func() error {
		if len(listSetAsideManifests(t, mesh, 0)) == 0 || len(listSetAsideManifests(t, mesh, 9)) == 0 {
			return errors.New("node-0 or node-9 has not set its store aside")
		}
		return nil
	})
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
	mesh.RunCommand(exitSuccess, "status").RequireText("10 of 10 ready")
	requireNoExit(t, mesh)
	meshtest.RequireEqual(t, "set-aside store count of node-1", len(listSetAsideManifests(t, mesh, 1)), 0)

	// Only the two abandoned logs had the evidence.
	waitForStoredEvidence(t, mesh, 1)
	equivocating.Epoch++
	mesh.ApplyUpdate(equivocating.BuildUpdate())
	meshtest.RequireEqual(t, "weight", mesh.RequireReason(meshtest.SignFirst(equivocating, 1), certificate.ReasonBelowThreshold).Weight, 4)
}

func waitForStoredEvidence(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) {
	t.Helper()
	observer := mesh.OpenAdmin()
	meshtest.WaitUntil(t, func() error {
		node := observer.FetchStatus(t.Context()).Groups[id/meshdirectory.PreviousDefaultReplicas].Nodes[id%meshdirectory.PreviousDefaultReplicas]
		if node.StoredEvidenceCount != 3 {
			return fmt.Errorf("%s has %d stored proofs, expected 3", id, node.StoredEvidenceCount)
		}
		return nil
	})
}
