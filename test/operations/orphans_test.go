package operations

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// corruptText changes every stored copy of text in the data directory of a stopped node.
func corruptText(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID, text string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(config.GetDataDirectory(mesh.Directory, id), "*"))
	meshtest.RequireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(text), bytes.ToUpper([]byte(text))), 0o600))
	}
}

func TestOrphansAtAMajoritySetNoStoreAsideAfterARestore(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(0, 1)
	damaged := mesh.RegisterCommittee("damaged-committee")
	orphan := meshtest.SignFirst(mesh.RegisterCommittee("gbp"), 1)
	mesh.RequireReason(orphan, certificate.ReasonQuorumMet)
	mesh.WaitForMarks(orphan)
	mesh.StopNodes(2, 3, 4)
	removeReceivedFiles(t, mesh)
	for _, id := range []topology.NodeID{2, 3, 4} {
		corruptText(t, mesh, id, damaged.Name)
	}
	rollBack()
	meshtest.RequireNoError(t, mesh.Start(2, 3, 4))
	waitForAnswers(t, mesh)
	verifier, endpoints := mesh.OpenClient()
	status, err := verifier.Service(endpoints[2]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "minNextEpochId", status.MinNextEpochId, 3)
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all")

	// The second registration would get the ID of the orphan's epoch.
	for range 2 {
		committee.Epoch++
		meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "registry", "apply", assumeUnusedFlag, writeRegistryFile(t, committee.BuildUpdate()))
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	}
	setAside, err := filepath.Glob(filepath.Join(mesh.Directory, "nodes", "*", "data", "set-aside*"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "count of stores that were set aside", len(setAside), 0)

	// GetTopology counts epochs, not IDs.
	for _, isCurrentOnly := range []bool{false, true} {
		meshtest.WaitUntil(t, func() error {
			page, err := verifier.Service(endpoints[0]).GetTopology(t.Context(), &qcmeshv1.GetTopologyRequest{PlacementOffset: 2, CurrentOnly: isCurrentOnly})
			if err == nil && (page.EpochCount != 3 || page.NextPlacementOffset != 3 || len(page.Placements) != 1 || page.Placements[0].Epoch != committee.Epoch) {
				return fmt.Errorf("the page is %v, expected the last of 3 epochs", page)
			}
			return err
		})
	}
}
