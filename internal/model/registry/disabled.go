package registry

import "github.com/wilhaven/qcmesh/internal/base/bitset"

// DisabledEpochCounter counts the epochs that are not entirely sealed and cannot reach
// their thresholds. It works in steps, between which the state may change.
type DisabledEpochCounter struct {
	Count  int
	nextID uint32
	// isDisabled saves work, because consecutive epochs of a committee usually have one definition.
	isDisabled map[packedDefinition]bool
}

// ExamineNext examines one epoch, and reports whether Count is complete.
func (c *DisabledEpochCounter) ExamineNext(s *State) (isDone bool) {
	index, _ := s.epochs.findRowIndex(c.nextID)
	if index == len(s.epochs.rows) {
		return true
	}
	row := &s.epochs.rows[index]
	c.nextID = row.id + 1
	if row.isSealed() {
		return false
	}
	isDisabled, isKnown := c.isDisabled[row.definition]
	if !isKnown {
		isDisabled = s.isBelowThreshold(row.definition.unpack())
		setMapEntry(&c.isDisabled, row.definition, isDisabled)
	}
	if isDisabled {
		c.Count++
	}
	return false
}

func (s *State) isBelowThreshold(d definition) bool {
	var eligible bitset.Set
	for index, node := range d.getMembers() {
		if publicKey, _ := s.graph.GetPublicKey(node); s.FindEvidence(publicKey) == nil && !s.GetLineageRevocation(node).IsLogged() {
			eligible |= bitset.Only(index)
		}
	}
	return s.graph.Relate(d.getMembers()).SelectIndependent(eligible).Count() < int(d.threshold)
}
