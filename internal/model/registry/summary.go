package registry

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// maxListedDisabledEpochs bounds Summary.DisabledEpochs.
const maxListedDisabledEpochs = 20

// Summary describes the signers that are revoked, and the epochs that are disabled: not
// entirely sealed, and unable to reach their thresholds.
type Summary struct {
	// RevokedSignerCount counts stored revocations, descendants included.
	RevokedSignerCount, PendingRevokedSignerCount int
	DisabledEpochCount                            int
	// DisabledEpochs has the first ones, in the order of registration.
	DisabledEpochs []DisabledEpoch
}

// DisabledEpoch is an element of a Summary.
type DisabledEpoch struct {
	Committee                   string
	Epoch                       uint64
	AttainableWeight, Threshold int
}

// Summarizer builds a Summary in short steps, between which the state may change.
type Summarizer struct {
	Summary
	nextNode lineage.Node
	nextID   uint32
	// weights saves work, because consecutive epochs of a committee usually have one definition.
	weights map[packedDefinition]int
}

// ExamineNext examines one revocation or epoch, and reports whether the Summary is complete.
func (m *Summarizer) ExamineNext(s *State) (isDone bool) {
	for node, revocation := range s.Signers.GetLineageRevocations(m.nextNode) {
		m.nextNode = node + 1
		if _, isSigner := s.Signers.graph.GetPublicKey(node); isSigner && revocation.Stored {
			m.RevokedSignerCount++
		} else if isSigner {
			m.PendingRevokedSignerCount++
		}
		return false
	}
	m.nextNode = lineage.Node(len(s.Signers.revokedLineage))
	index, _ := s.Epochs.findRowIndex(m.nextID)
	if index == len(s.Epochs.rows) {
		return true
	}
	row := &s.Epochs.rows[index]
	if m.nextID = row.id + 1; !row.isSealed() {
		m.addOpenEpoch(s, row)
	}
	return false
}

func (m *Summarizer) addOpenEpoch(s *State, row *epochRow) {
	d := row.definition.unpack()
	weight, isKnown := m.weights[row.definition]
	if !isKnown {
		weight = s.Signers.computeAttainableWeight(&d)
		setMapEntry(&m.weights, row.definition, weight)
	}
	if weight >= int(d.threshold) {
		return
	}
	if m.DisabledEpochCount++; m.DisabledEpochCount <= maxListedDisabledEpochs {
		m.DisabledEpochs = append(m.DisabledEpochs, DisabledEpoch{s.Epochs.getCommittee(row).name, row.number, weight, int(d.threshold)})
	}
}

func (t *SignerTable) computeAttainableWeight(d *definition) int {
	var eligible bitset.Set
	for index, node := range d.getMembers() {
		if publicKey, _ := t.graph.GetPublicKey(node); t.FindEvidence(publicKey) == nil && !t.GetLineageRevocation(node).IsLogged() {
			eligible |= bitset.Only(index)
		}
	}
	return t.graph.Relate(d.getMembers()).SelectIndependent(eligible).Count()
}
