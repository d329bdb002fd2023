package registry

import (
	"math"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// compactedCommittees stands for the committees of all compacted epochs, which are not indexed by signer.
const compactedCommittees committeeIndex = math.MaxUint32

// membershipIndex lists the committees in which each signer has a row, as linked
// lists without pointers. A link is an index into memberships plus one; 0 ends a list.
// A list also has repeats and former committees, until the index is rebuilt.
type membershipIndex struct {
	firstLinks  []uint32 // indexed by lineage.Node
	memberships []membership
	// rebuiltCount is the length of memberships after the last rebuild.
	rebuiltCount int
}

type membership struct {
	committee committeeIndex
	nextLink  uint32
}

// addMembers indexes the members of added that previous, an indexed definition or "", lacks.
func (m *membershipIndex) addMembers(committee committeeIndex, added, previous packedDefinition) {
	if added == previous {
		return
	}
	addedDefinition, previousDefinition := added.unpack(), previous.unpack()
	for _, node := range addedDefinition.getMembers() {
		m.firstLinks = reuse.ExtendWithZeros(m.firstLinks, int(node)+1)
		link := m.firstLinks[node]
		if link != 0 && m.memberships[link-1].committee == committee || slices.Contains(previousDefinition.getMembers(), node) {
			continue
		}
		m.memberships = append(m.memberships, membership{committee: committee, nextLink: link})
		m.firstLinks[node] = uint32(len(m.memberships))
	}
}

// rebuildIfDoubled drops the memberships of compacted epochs, at a constant cost per addition.
func (m *membershipIndex) rebuildIfDoubled(epochs *EpochTable) {
	if len(m.memberships) > 2*m.rebuiltCount {
		m.rebuild(epochs)
	}
}

func (m *membershipIndex) rebuild(epochs *EpochTable) {
	*m = membershipIndex{}
	for index := range epochs.committees {
		var previous packedDefinition
		for _, id := range epochs.committees[index].rowIDs {
			row := epochs.findRow(id)
			m.addMembers(row.committee, row.definition, previous)
			previous = row.definition
		}
	}
	m.rebuiltCount = len(m.memberships)
}

func (m *membershipIndex) appendCommittees(committees []committeeIndex, signer lineage.Node) []committeeIndex {
	if int(signer) >= len(m.firstLinks) {
		return committees
	}
	for link := m.firstLinks[signer]; link != 0; link = m.memberships[link-1].nextLink {
		committees = append(committees, m.memberships[link-1].committee)
	}
	return committees
}

// nodeSet is a bitmap of lineage nodes.
type nodeSet []byte

func (s *nodeSet) add(node lineage.Node) { *s = bitset.Add(*s, int(node)) }

func (s nodeSet) contains(node lineage.Node) bool { return bitset.Contains(s, int(node)) }

// signerSelection finds the epochs that have a member in a set of lineage nodes.
type signerSelection struct {
	epochs *EpochTable
	// committees has, in ascending order, those that may have such an epoch. It is empty
	// if none of the nodes was ever a member, and otherwise ends with compactedCommittees.
	committees []committeeIndex
	contains   func(lineage.Node) bool
}

func (t *EpochTable) selectSigners(nodes []lineage.Node) signerSelection {
	selection := signerSelection{epochs: t, contains: func(node lineage.Node) bool { return slices.Contains(nodes, node) }}
	if len(nodes) > 1 {
		var selected nodeSet
		for _, node := range nodes {
			selected.add(node)
		}
		selection.contains = selected.contains
	}
	if slices.ContainsFunc(nodes, t.everMembers.contains) {
		selection.committees = append(selection.committees, compactedCommittees)
	}
	for _, node := range nodes {
		selection.committees = t.memberships.appendCommittees(selection.committees, node)
	}
	slices.Sort(selection.committees)
	selection.committees = slices.Compact(selection.committees)
	return selection
}

func (s *State) selectSignersByKey(publicKeys ...certificate.PublicKey) signerSelection {
	var nodes []lineage.Node
	for _, publicKey := range publicKeys {
		if node, found := s.Signers.graph.FindSigner(publicKey); found {
			nodes = append(nodes, node)
		}
	}
	return s.Epochs.selectSigners(nodes)
}

func (s *signerSelection) matchesDefinition(packed packedDefinition) bool {
	d := packed.unpack()
	return slices.ContainsFunc(d.getMembers(), s.contains)
}

// visitRows calls visit with each selected epoch that is not compacted.
func (s *signerSelection) visitRows(visit func(*epochRow)) {
	var checked packedDefinition
	isMatch := false
	for _, committee := range s.committees {
		if committee == compactedCommittees {
			return
		}
		for _, id := range s.epochs.committees[committee].rowIDs {
			row := s.epochs.findRow(id)
			if row.definition != checked {
				checked, isMatch = row.definition, s.matchesDefinition(row.definition)
			}
			if isMatch {
				visit(row)
			}
		}
	}
}

// addDefinition indexes the members of a new epoch of committee, and packs its definition.
func (t *EpochTable) addDefinition(committee committeeIndex, d definition) packedDefinition {
	added, latest := d.pack(), t.findLatestDefinition(committee)
	if added == latest {
		return latest // shares the memory
	}
	for _, node := range d.getMembers() {
		t.everMembers.add(node)
	}
	t.memberships.addMembers(committee, added, latest)
	return added
}
