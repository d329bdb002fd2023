package console

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestTablesFilterAndPage(t *testing.T) {
	index := newRegistryIndex(newView(t, buildPopulation(registrytest.Population{SignerCount: 1100}, false)))
	for query, expected := range map[tableQuery][]any{
		{}:                                   {111, 0, 50, "eur-settlement"},
		{Offset: 5000}:                       {111, 100, 11, "committee-9"},
		{State: "active"}:                    {110, 0, 50, "committee-0"},
		{Filter: " COMMITTEE-109 "}:          {1, 0, 1, "committee-109"},
		{Filter: "settle bank-03"}:           {1, 0, 1, "eur-settlement"},
		{Filter: "bank-03", State: "active"}: {0, 0, 0},
	} {
		found := index.committees.search(query)
		actual := []any{found.Total, found.Offset, len(found.Rows)}
		if len(found.Rows) > 0 {
			actual = append(actual, found.Rows[0].Committee)
		}
		require.Equal(t, fmt.Sprintf("total, offset, row count and first row of %+v", query), actual, expected)
	}
	var revocations []string
	for _, row := range index.revocations.search(tableQuery{Filter: "stolen"}).Rows {
		revocations = append(revocations, row.ID)
	}
	require.Equal(t, "revocations", revocations, []string{"hsm/stolen", "bank-03/approver", "bank-04/approver"})
}

func TestDrawingLeadsFromAnAncestorToSignersAndCommittees(t *testing.T) {
	report, err := newRegistryIndex(newView(t)).describeLineage("snapshot/0412", 0, 0)
	require.NoError(t, err)
	var edges []string
	for _, drawn := range report.Drawing.Edges {
		edges = append(edges, drawn.Source+" > "+drawn.Target)
	}
	require.Equal(t, "edges", slices.Sorted(slices.Values(edges)), []string{
		"bank-00/approver > eur-settlement 4", "bank-01/approver > eur-settlement 4",
		"image/signer-2026 > snapshot/0412", "snapshot/0412 > bank-00/approver", "snapshot/0412 > bank-01/approver",
	})
}

func TestDrawingHasAnEpochOfEachSignerBeforeFurtherOnes(t *testing.T) {
	update := new(registry.Update)
	for number := range uint64(maxDrawnEpochs + 4) {
		update.Committees = append(update.Committees, registry.Committee{Name: "a", Epoch: number + 1, Threshold: 1, Members: []string{"bank-00/approver"}})
	}
	update.Lineage = []registry.Declaration{{ID: "clone", Parents: []string{"snapshot/0412"}, PublicKey: registrytest.DeriveFakeKey("clone")}}
	update.Committees = append(update.Committees, registry.Committee{Name: "z", Epoch: 1, Threshold: 1, Members: []string{"clone"}})
	report, err := newRegistryIndex(newView(t, update)).describeLineage("snapshot/0412", 0, 0)
	require.NoError(t, err)
	require.Equal(t, "presence of the clone's epoch", slices.Contains(report.Drawing.Edges, edge{Source: "clone", Target: "z 1"}), true)
	require.Equal(t, "undrawn, endangered and total epoch counts", []int{report.UndrawnEpochCount, report.EndangeredEpochCount, report.Epochs.Total}, []int{6, 21, 22})
}

// requireTrueDrawing requires that every edge is a path of its stated length or a membership, and that every vertex is connected to the focus.
func requireTrueDrawing(t *testing.T, view *admin.RegistryView, actual *drawing) {
	t.Helper()
	graph, vertices, isConnected := view.Lineage(), map[string]vertex{}, map[string]bool{}
	for _, drawn := range actual.Vertices {
		vertices[drawn.ID], isConnected[drawn.ID] = drawn, drawn.IsFocus
	}
	require.Equal(t, "count of distinct vertices", len(vertices), len(actual.Vertices))
	for _, drawn := range actual.Edges {
		source, target := vertices[drawn.Source], vertices[drawn.Target]
		if source.ID == "" || target.ID == "" {
			t.Fatalf("edge %+v lacks a vertex", drawn)
		}
		if target.Kind == kindCommittee {
			members := view.FindEpoch(target.Committee, target.Epoch).Members
			require.Equal(t, fmt.Sprintf("membership %+v", drawn), slices.ContainsFunc(members, func(member registry.Member) bool { return member.ID == source.ID }), true)
			continue
		}
		ancestor, _ := graph.FindNode(source.ID)
		descendant, _ := graph.FindNode(target.ID)
		level := []lineage.Node{descendant}
		for range drawn.OmittedCount + 1 {
			var parents []lineage.Node
			for _, node := range level {
				parents = slices.AppendSeq(parents, graph.Parents(node))
			}
			level = slices.Compact(slices.Sorted(slices.Values(parents)))
		}
		require.Equal(t, fmt.Sprintf("existence of path %+v", drawn), slices.Contains(level, ancestor), true)
	}
	for range actual.Vertices {
		for _, drawn := range actual.Edges {
			isEither := isConnected[drawn.Source] || isConnected[drawn.Target]
			isConnected[drawn.Source], isConnected[drawn.Target] = isEither, isEither
		}
	}
	for id := range vertices {
		require.Equal(t, "connection of "+id, isConnected[id], true)
	}
}

func TestDrawingsOfRandomLineagesAreTrueAndTheirPagesHaveEverySigner(t *testing.T) {
	const nodeCount = 60
	for seed := range uint64(10) {
		random, update := rand.New(rand.NewPCG(seed, 0)), &registry.Update{Committees: []registry.Committee{{Name: "random", Epoch: 1, Threshold: 16}}}
		formatID := func(index int) string { return fmt.Sprintf("node-%d", index) }
		for index := range nodeCount {
			declaration := registry.Declaration{ID: formatID(index)}
			if index%20 > 0 {
				declaration.Parents = []string{formatID(max(index-1-random.IntN(3), 0))}
			}
			if later := index + 2 + random.IntN(200); later < nodeCount { // This may close a cycle.
				declaration.Parents = append(declaration.Parents, formatID(later))
			}
			if index%2 == 1 {
				declaration.PublicKey = registrytest.DeriveFakeKey(declaration.ID)
				update.Committees[0].Members = append(update.Committees[0].Members, declaration.ID)
			}
			update.Lineage = append(update.Lineage, declaration)
		}
		view := newView(t, update, &registry.Update{RevokedSigners: []string{formatID(random.IntN(nodeCount))}})
		index := newRegistryIndex(view)
		committee, err := index.describeCommittee(meshclient.EpochName{Committee: "random", Epoch: 1})
		require.NoError(t, err)
		requireTrueDrawing(t, view, committee.Drawing)
		for _, declaration := range update.Lineage {
			var actual, expected []string
			for offset, total := 0, 1; offset < total; offset += signersPerDrawing {
				report, err := index.describeLineage(declaration.ID, offset, 0)
				require.NoError(t, err)
				requireTrueDrawing(t, view, report.Drawing)
				actual, total = append(actual, report.Signers.Rows...), report.Signers.Total
			}
			focus, _ := view.Lineage().FindNode(declaration.ID)
			for _, node := range view.Lineage().ListDescendants([]lineage.Node{focus}) {
				if _, isSigner := view.Lineage().GetPublicKey(node); isSigner {
					expected = append(expected, view.Lineage().GetID(node))
				}
			}
			require.Equal(t, "signers below "+declaration.ID, slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected)))
		}
	}
}
