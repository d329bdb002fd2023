package registryfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// listWarnings describes, once each, the committees that cannot reach their
// thresholds. All members must be in graph.
func listWarnings(graph *lineage.Graph, committees []registry.Committee) []string {
	var warnings []string
	isChecked := make(map[string]bool)
	for _, committee := range committees {
		title := fmt.Sprintf("committee %q epoch %d", committee.Name, committee.Epoch)
		if isChecked[title] {
			continue
		}
		isChecked[title] = true
		var everyone bitset.Set
		nodes := make([]lineage.Node, len(committee.Members))
		for index, id := range committee.Members {
			nodes[index], _ = graph.FindNode(id)
			everyone |= bitset.Only(index)
		}
		relations := graph.Relate(nodes)
		if counted := relations.SelectIndependent(everyone); counted.Count() < committee.Threshold {
			warnings = append(warnings, fmt.Sprintf("%s cannot reach its threshold of %d: its %d members have a weight of at most %d, because %s",
				title, committee.Threshold, len(nodes), counted.Count(), describeSharedAncestors(relations, counted, everyone&^counted)))
		}
	}
	return warnings
}

// describeSharedAncestors names, for each excluded member, an ancestor that it
// shares with a counted one.
func describeSharedAncestors(relations *lineage.Relations, counted, excluded bitset.Set) string {
	descendants := make(map[string]bitset.Set)
	var ancestors []string
	for index := range excluded.All() {
		relative := (relations.Related(index) & counted).First()
		ancestor := relations.SharedAncestor(index, relative)
		if !slices.Contains(ancestors, ancestor) {
			ancestors = append(ancestors, ancestor)
		}
		descendants[ancestor] |= bitset.Only(index) | bitset.Only(relative)
	}
	clauses := make([]string, len(ancestors))
	for index, ancestor := range ancestors {
		clauses[index] = fmt.Sprintf("%d share the ancestor %q", descendants[ancestor].Count(), ancestor)
	}
	return strings.Join(clauses, ", ")
}
