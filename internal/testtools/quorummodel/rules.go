package quorummodel

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	violationSecondDigest   = "second digest"
	violationMissedEvidence = "stored evidence is missed"
	violationVoidMark       = "an accepted mark is void"
	violationFork           = "the registry log forks"
	violationUnnoticedLoss  = "a trusted disk lacks an acknowledged write"
	violationFalseAlarm     = "an intact disk is distrusted"
	violationNoFirstStart   = "a group that has lost nothing cannot start"
)

// readSet describes the owners that a recovery reads. The counts include the recovering owner.
type readSet struct {
	ownerCount, activeCount, trustedCount, replacedCount int
}

// recoveryRule reports whether a recovery in a group of groupSize may end after it has read set.
type recoveryRule func(groupSize int, set readSet) bool

// faultBound reports whether the owners that count as faulty at one time are within the fault model.
type faultBound func(staleCount, silentCount int) bool

func getMajority(groupSize int) int { return topology.Layout{Replicas: groupSize}.Majority() }

// canRecoverAsBuilt applies the product's own function.
func canRecoverAsBuilt(groupSize int, set readSet) bool {
	counts := quorum.ReadSet{OriginalCount: set.ownerCount - set.replacedCount, TrustedCount: set.trustedCount, ActiveCount: set.activeCount}
	return counts.IsSufficient(topology.Layout{Replicas: groupSize})
}
