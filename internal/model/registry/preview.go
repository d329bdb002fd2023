package registry

import (
	"cmp"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// Preview is what an update would do to a state.
type Preview struct {
	// Remainder holds the update's facts that are new or pending, with at most
	// one declaration per lineage ID. A declaration follows those of its parents,
	// except for a parent that closes a cycle.
	Remainder Update
	// Lineage is a copy of the state's graph with the update applied.
	Lineage *lineage.Graph
	// Reweighted defines the registered epochs, other than entirely sealed ones,
	// in which an ancestor of a member gets a new parent, or is revoked.
	Reweighted []Committee

	revokedLineage revocationTable
}

// GetLineageRevocation is that of the state with the update applied, for a node of Lineage.
func (p *Preview) GetLineageRevocation(node lineage.Node) LineageRevocation {
	return p.revokedLineage.getRevocation(node)
}

// PreviewUpdate validates an update of any size as CheckUpdate does. It copies
// the lineage graph, so it is for the authority's tools and not for verifiers.
func (s *State) PreviewUpdate(update *Update) (*Preview, error) {
	c, err := s.prepareChange(update)
	if err != nil {
		return nil, err
	}
	preview := &Preview{Remainder: c.facts, Lineage: s.Signers.graph.Clone(), revokedLineage: slices.Clone(s.Signers.revokedLineage)}
	c.lineage.applyTo(preview.Lineage)
	preview.Remainder.Lineage = c.lineage.buildDeclarations(preview.Lineage)

	var affected []*epochRow
	revoked := preview.revokedLineage.addChange(c, preview.Lineage, s.Size()+1)
	below := s.Epochs.selectSigners(append(revoked, s.Signers.listNodesBelow(c.lineage.lateEdges)...))
	below.visitRows(func(row *epochRow) {
		if !row.isSealed() {
			affected = append(affected, row)
		}
	})
	slices.SortFunc(affected, func(a, b *epochRow) int { return cmp.Compare(a.id, b.id) })
	for _, row := range affected {
		preview.Reweighted = append(preview.Reweighted, *s.Signers.buildCommittee(s.Epochs.getKey(row), row.definition))
	}
	return preview, nil
}

// buildDeclarations describes the change, which has been applied to merged.
func (c *lineageChange) buildDeclarations(merged *lineage.Graph) []Declaration {
	var changed []lineage.Node
	byNode := make([]Declaration, merged.NodeCount())
	getDeclaration := func(node lineage.Node) *Declaration {
		if byNode[node].ID == "" {
			byNode[node].ID = merged.GetID(node)
			changed = append(changed, node)
		}
		return &byNode[node]
	}
	for _, graph := range [...]*lineage.Graph{&c.added, &c.promoted} {
		for source := range lineage.Node(graph.NodeCount()) {
			node, _ := merged.FindNode(graph.GetID(source))
			getDeclaration(node).PublicKey, _ = graph.GetPublicKey(source)
		}
	}
	for _, edge := range slices.Concat(c.edges, c.lateEdges, c.pendingEdges) {
		declaration := getDeclaration(edge.Child)
		declaration.Parents = append(declaration.Parents, merged.GetID(edge.Parent))
	}
	declarations := slices.Grow([]Declaration(nil), len(changed))
	for _, node := range merged.ListAncestors(changed) {
		if byNode[node].ID != "" {
			declarations = append(declarations, byNode[node])
		}
	}
	return declarations
}
