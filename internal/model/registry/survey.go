package registry

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// EpochSurvey examines the epochs that are not compacted. It works in steps, between which the state may change.
type EpochSurvey struct {
	// DisabledCount counts the epochs that are not entirely sealed and cannot reach their thresholds.
	DisabledCount int
	nextID        uint32
	// isDisabled saves work, because consecutive epochs of a committee usually have one definition.
	isDisabled   map[packedDefinition]bool
	relatedPairs map[[2]lineage.Node]bool
}

// CountRelatedPairs returns the number of distinct pairs of signers that share an epoch and an ancestor.
func (c *EpochSurvey) CountRelatedPairs() int { return len(c.relatedPairs) }

// ExamineNext examines one epoch, and reports whether the survey is complete.
func (c *EpochSurvey) ExamineNext(s *Reader) (isDone bool) {
	index, _ := s.epochs.findRowIndex(c.nextID)
	if index == len(s.epochs.rows) {
		return true
	}
	row := &s.epochs.rows[index]
	c.nextID = row.id + 1
	isDisabled, isKnown := c.isDisabled[row.definition]
	if !isKnown {
		isDisabled = c.examineDefinition(s, row.definition.unpack())
		setMapEntry(&c.isDisabled, row.definition, isDisabled)
	}
	if isDisabled && !row.isSealed() {
		c.DisabledCount++
	}
	return false
}

func (c *EpochSurvey) examineDefinition(s *Reader, d definition) (isBelowThreshold bool) {
	members := d.getMembers()
	relations := s.graph.Relate(members)
	var eligible bitset.Set
	for index, node := range members {
		if publicKey, _ := s.graph.GetPublicKey(node); !s.IsExcluded(publicKey) {
			eligible |= bitset.Only(index)
		}
		for other := range relations.Related(index).All() {
			if node < members[other] {
				setMapEntry(&c.relatedPairs, [2]lineage.Node{node, members[other]}, true)
			}
		}
	}
	return relations.SelectIndependent(eligible).Count() < int(d.threshold)
}
