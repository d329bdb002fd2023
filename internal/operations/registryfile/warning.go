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
func listWarnings(state *registry.State, graph *lineage.Graph, committees []registry.Committee) []string {
	var warnings []string
	isChecked := make(map[string]bool)
	for _, committee := range committees {
		title := fmt.Sprintf("committee %q epoch %d", committee.Name, committee.Epoch)
		if isChecked[title] {
			continue
		}
		isChecked[title] = true
		if change := compareWeights(state, graph, committee); change.WeightAfter < change.Threshold {
			warnings = append(warnings, fmt.Sprintf("%s cannot reach its threshold of %d: its %d members have a weight of at most %d, because %s",
				title, change.Threshold, change.MemberCount, change.WeightAfter, change.describeCauses()))
		}
	}
	return warnings
}

// describeCauses explains why WeightAfter is below MemberCount.
func (c *WeightChange) describeCauses() string {
	var causes []string
	if c.accusedCount > 0 {
		causes = append(causes, fmt.Sprintf("there is evidence against %d", c.accusedCount))
	}
	if c.Cause != "" {
		causes = append(causes, c.Cause)
	}
	return strings.Join(causes, ", and ")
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
