package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestCommitsThatOnlyReleasedJournalsHaveAreKept(t *testing.T) {
	runOnFixtures(t, []string{"journaled-commits"}, func(t *testing.T, mesh *fixture) {
		const roundCount = 20
		nodes, signature := []topology.NodeID{0, 1, 2, 3, 4, 5}, mesh.readCertificate("eur", roundCount-1, "first").Signatures[0].Signature
		for _, id := range nodes {
			paths, err := filepath.Glob(filepath.Join(config.GetDataDirectory(mesh.Directory, id), "*.log"))
			meshtest.RequireNoError(t, err)
			content, err := os.ReadFile(paths[0])
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "the data directory has the last acceptance", bytes.Contains(content, signature[:]), false)
		}
		mesh.SetAnchorDirectory(filepath.Join(mesh.Directory, "anchors"), nodes...)
		meshtest.RequireNoError(t, mesh.Start(nodes...))
		mesh.Resume() // The extracted journals are copies.
		mesh.requireRounds("eur", roundRanges{count: roundCount})
		mesh.KillNodes(nodes...)
		mesh.StartNodes(nodes...)
		mesh.requireRounds("eur", roundRanges{count: roundCount})
	})
}
