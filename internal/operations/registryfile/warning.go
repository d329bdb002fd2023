package registryfile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// listWarnings describes, once each, the committees that cannot reach their
// thresholds after the update of preview.
func listWarnings(state *registry.State, preview *registry.Preview, committees []registry.Committee) []string {
	var warnings []string
	isChecked := make(map[string]bool)
	for _, committee := range committees {
		title := fmt.Sprintf("committee %q epoch %d", committee.Name, committee.Epoch)
		if isChecked[title] {
			continue
		}
		isChecked[title] = true
		if change := compareWeights(state, preview, committee); change.WeightAfter < change.Threshold {
			warnings = append(warnings, fmt.Sprintf("%s cannot reach its threshold of %d: its %d members have a weight of at most %d, because %s",
				title, change.Threshold, change.MemberCount, change.WeightAfter, change.DescribeCauses()))
		}
	}
	return warnings
}

// listRestoredEpochs omits an epoch with a successor in state or in committees, since a file may keep its earlier lines.
func listRestoredEpochs(state *registry.State, committees []registry.Committee) (warnings []string) {
	highest := map[string]uint64{}
	for _, committee := range committees {
		highest[committee.Name] = max(highest[committee.Name], committee.Epoch)
	}
	for _, name := range slices.Sorted(maps.Keys(highest)) {
		if epoch := state.FindEpoch(name, highest[name]); epoch != nil && epoch.IsRestored() && !state.Epochs.HasSuccessor(name, epoch.Number) {
			warnings = append(warnings, fmt.Sprintf("committee %q epoch %d stays sealed by a restore, and accepts no certificate; register a new epoch", name, epoch.Number))
		}
	}
	return warnings
}

// DescribeCauses explains why WeightAfter is below MemberCount.
func (c *WeightChange) DescribeCauses() string {
	var causes []string
	if c.accusedCount > 0 {
		causes = append(causes, fmt.Sprintf("there is evidence against %d", c.accusedCount))
	}
	if c.RevokedCount > 0 {
		causes = append(causes, fmt.Sprintf("revocations exclude %d", c.RevokedCount))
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
