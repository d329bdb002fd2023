package upgrade

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestReleasedPruneOfAWholeEpochIsCompacted(t *testing.T) {
	runOnFixtures(t, []string{"pruned-epoch"}, func(t *testing.T, mesh *fixture) {
		// The first start replays the released entries, and the second loads a snapshot.
		for _, startNodes := range mesh.listTwoStarts() {
			startNodes(allNodes...)
			mesh.requireRounds("eur", eurRounds)
			result := mesh.RequireReason(mesh.readCertificate("gbp", 0, "first"), certificate.ReasonSealed)
			meshtest.RequireEqual(t, "historyIncomplete", result.HistoryIncomplete, true)
			meshtest.RequireEqual(t, "shared ancestor of gbp/2", result.Signers[2].SharedAncestor, "gbp/image")

			mesh.RunCommand(exitSuccess, "registry", "apply", mesh.getPath("registry.jsonl"))
			changed := meshtest.WriteFile(t, "changed.jsonl", `{"committee": {"name": "gbp", "epoch": 1, "threshold": 1, "members": ["gbp/0"]}}`)
			mesh.RunCommand(exitError, "registry", "apply", changed).RequireText("already defined")

			state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "ID of gbp", state.FindEpoch("gbp", 1).ID, registry.CompactedEpochID)
			meshtest.RequireEqual(t, "pending barrier count", len(state.Barriers.List()), 0)
			updates := state.ListUpdates()
			meshtest.RequireEqual(t, "marker entries after the last update", state.Size()-updates[len(updates)-1].LogSize, 1)

			verifier, endpoints := mesh.OpenClient()
			topology, err := verifier.Service(endpoints[0]).GetTopology(t.Context(), &qcmeshv1.GetTopologyRequest{PlacementOffset: 2})
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "third placement", topology.Placements[0].Committee, "gbp")
			mesh.KillNodes(allNodes...)
		}
	})
}

func TestReleasedStoreThatWasKilledDuringAPruneKeepsTheOtherRounds(t *testing.T) {
	runOnFixtures(t, []string{"interrupted-prune"}, func(_ *testing.T, mesh *fixture) {
		for _, startNodes := range mesh.listTwoStarts() {
			startNodes(allNodes...)
			mesh.requireRounds("sek", roundRanges{firstUnpruned: 5, firstUnsealed: 5, count: 6})
			mesh.KillNodes(allNodes...)
		}
	})
}
