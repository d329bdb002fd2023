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
// thresholds.
func listWarnings(w *weigher, committees []registry.Committee) []string {
	var warnings []string
	isChecked := make(map[string]bool)
	for _, committee := range committees {
		title := fmt.Sprintf("committee %q epoch %d", committee.Name, committee.Epoch)
		if isChecked[title] {
			continue
		}
		isChecked[title] = true
		if change := w.compareWeights(committee); change.WeightAfter < change.Threshold {
			warnings = append(warnings, fmt.Sprintf("%s cannot reach its threshold of %d: its %d members have a weight of at most %d, because %s",
				title, change.Threshold, change.MemberCount, change.WeightAfter, change.DescribeCauses()))
		}
	}
	return warnings
}

// listSpellingWarnings names the new IDs that get parents, but have no key and no child in declarations.
// A misspelled signer in a declaration of clones has that form, and leaves the clones independent.
func listSpellingWarnings(graph *lineage.Graph, declarations []registry.Declaration) []string {
	var suspects []string
	for _, declaration := range declarations {
		if _, isKnown := graph.FindNode(declaration.ID); !isKnown && len(declaration.Parents) > 0 && !declaration.HasPublicKey() {
			suspects = append(suspects, declaration.ID)
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	isUsed := make(map[string]bool)
	for _, declaration := range declarations {
		isUsed[declaration.ID] = isUsed[declaration.ID] || declaration.HasPublicKey()
		for _, parent := range declaration.Parents {
			isUsed[parent] = true
		}
	}
	suspects = slices.DeleteFunc(suspects, func(id string) bool { return isUsed[id] })
	slices.Sort(suspects)
	if suspects = slices.Compact(suspects); len(suspects) == 0 {
		return nil
	}
	subject := fmt.Sprintf("%q", suspects[0])
	if len(suspects) > 1 {
		subject += fmt.Sprintf(" (1 of %d)", len(suspects))
	}
	return []string{"the lineage ID " + subject + " is new and has no publicKey and no child, so its parents affect no signer; check the spelling"}
}

// DescribeCauses explains why WeightAfter is below MemberCount.
func (c *WeightChange) DescribeCauses() string {
	var causes []string
	if c.accusedCount > 0 {
		causes = append(causes, fmt.Sprintf("there is evidence against %d", c.accusedCount))
	}
	if len(c.RevokedMembers) == 1 {
		causes = append(causes, fmt.Sprintf("%q is revoked", c.RevokedMembers[0]))
	} else if len(c.RevokedMembers) > 1 {
		causes = append(causes, fmt.Sprintf("%d are revoked", len(c.RevokedMembers)))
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
