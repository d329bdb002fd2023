package registry

import (
	"iter"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// membershipIndex lists the committees in which each signer has ever been a member,
// as linked lists without pointers. A link is an index into memberships plus one;
// 0 ends a list.
type membershipIndex struct {
	firstLinks  []uint32 // indexed by lineage.Node
	memberships []membership
}

type membership struct {
	committee committeeIndex
	nextLink  uint32
}

func (m *membershipIndex) add(signer lineage.Node, committee committeeIndex) {
	for known := range m.getCommittees(signer) {
		if known == committee {
			return
		}
	}
	if missing := int(signer) + 1 - len(m.firstLinks); missing > 0 {
		m.firstLinks = append(m.firstLinks, make([]uint32, missing)...)
	}
	m.memberships = append(m.memberships, membership{committee: committee, nextLink: m.firstLinks[signer]})
	m.firstLinks[signer] = uint32(len(m.memberships))
}

func (m *membershipIndex) getCommittees(signer lineage.Node) iter.Seq[committeeIndex] {
	return func(yield func(committeeIndex) bool) {
		if int(signer) >= len(m.firstLinks) {
			return
		}
		for link := m.firstLinks[signer]; link != 0 && yield(m.memberships[link-1].committee); {
			link = m.memberships[link-1].nextLink
		}
	}
}

// signerSelection finds the epochs that have a member in a set of lineage nodes.
type signerSelection struct {
	epochs *epochTable
	// committees has, in ascending order, those with such an epoch, compacted or not.
	committees []committeeIndex
	contains   func(lineage.Node) bool
}

func (s *State) selectSigners(nodes []lineage.Node) signerSelection {
	selection := signerSelection{epochs: &s.epochs, contains: func(node lineage.Node) bool { return slices.Contains(nodes, node) }}
	if len(nodes) > 1 {
		isSelected := make([]bool, s.graph.NodeCount())
		for _, node := range nodes {
			isSelected[node] = true
		}
		selection.contains = func(node lineage.Node) bool { return isSelected[node] }
	}
	for _, node := range nodes {
		selection.committees = slices.AppendSeq(selection.committees, s.memberships.getCommittees(node))
	}
	slices.Sort(selection.committees)
	selection.committees = slices.Compact(selection.committees)
	return selection
}

func (s *State) selectSigner(publicKey certificate.PublicKey) signerSelection {
	if node, found := s.graph.FindSigner(publicKey); found {
		return s.selectSigners([]lineage.Node{node})
	}
	return s.selectSigners(nil)
}

func (s *signerSelection) matchesDefinition(offset definitionOffset) bool {
	d := s.epochs.definitions.get(offset)
	return slices.ContainsFunc(d.getMembers(), s.contains)
}

// visitRows calls visit with each selected epoch that is not compacted.
func (s *signerSelection) visitRows(visit func(*epochRow)) {
	for _, committee := range s.committees {
		var checked definitionOffset
		isMatch := false
		for position, id := range s.epochs.committees[committee].rowIDs {
			row := s.epochs.findRow(id)
			if position == 0 || row.definition != checked {
				checked, isMatch = row.definition, s.matchesDefinition(row.definition)
			}
			if isMatch {
				visit(row)
			}
		}
	}
}
