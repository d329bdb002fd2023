package registryfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/lineage"
	"github.com/wilhaven/qcmesh/internal/member"
	"github.com/wilhaven/qcmesh/internal/registry"
)

// listWarnings describes, once each, the committees that cannot reach their
// thresholds. All members must be in graph.
func listWarnings(graph *lineage.Graph, committees []registry.Committee) []string {
	var warnings []string
	isListed := make(map[string]bool)
	for _, committee := range committees {
		var everyone member.Set
		nodes := make([]lineage.Node, len(committee.Members))
		for index, id := range committee.Members {
			nodes[index], _ = graph.FindNode(id)
			everyone |= member.Only(index)
		}
		relations := graph.Relate(nodes)
		counted := relations.SelectIndependent(everyone)
		if counted.Count() >= committee.Threshold {
			continue
		}
		warning := fmt.Sprintf("committee %q epoch %d cannot reach its threshold of %d: its %d members have weight %d, because %s",
			committee.Name, committee.Epoch, committee.Threshold, len(nodes), counted.Count(),
			describeSharedAncestors(relations, counted, everyone&^counted))
		if !isListed[warning] {
			isListed[warning] = true
			warnings = append(warnings, warning)
		}
	}
	return warnings
}

// describeSharedAncestors names, for each excluded member, an ancestor that it
// shares with a counted one.
func describeSharedAncestors(relations *lineage.Relations, counted, excluded member.Set) string {
	descendants := make(map[string]member.Set)
	var ancestors []string
	for index := range excluded.All() {
		relative := (relations.Related(index) & counted).First()
		ancestor := relations.SharedAncestor(index, relative)
		if !slices.Contains(ancestors, ancestor) {
			ancestors = append(ancestors, ancestor)
		}
		descendants[ancestor] |= member.Only(index) | member.Only(relative)
	}
	clauses := make([]string, len(ancestors))
	for index, ancestor := range ancestors {
		clauses[index] = fmt.Sprintf("%d share the ancestor %q", descendants[ancestor].Count(), ancestor)
	}
	return strings.Join(clauses, ", ")
}
