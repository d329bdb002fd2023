package history

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Seal is a command of the authority that sealed rounds 0 to ThroughRound of one
// committee: a seal, a prune or a restore. It took effect between Start and End.
type Seal struct {
	// End is math.MaxInt64 if the command was never confirmed.
	Start, End   time.Duration
	Committee    uint32 // index into Population.Committees
	ThroughRound uint64
	// ErasedGroups lists the groups whose records in the range were pruned, or
	// restored from a backup.
	ErasedGroups []topology.GroupID `json:",omitempty"`
}

// Covers reports whether the key of operation is in the sealed range.
func (s *Seal) Covers(operation *Operation) bool {
	return s.Committee == operation.Committee && operation.Round <= s.ThroughRound
}

// sealEffect says whether one effect of the seals applied to a request.
type sealEffect struct{ isAllowed, isRequired bool }

func (s *sealEffect) add(seal *Seal, e event) {
	s.isAllowed = s.isAllowed || seal.Start < e.End
	s.isRequired = s.isRequired || seal.End < e.Start
}

func (a *Answer) isSealed() bool { return a.IsRefused() && a.Reason == certificate.ReasonSealed }

// hasUnrecordedRestore reports whether an answer shows a restore that the
// histories had no means to record, because an operator ran it beside the load.
func hasUnrecordedRestore(histories []*History) bool {
	return slices.ContainsFunc(histories, func(h *History) bool {
		return !h.RecordsSeals && slices.ContainsFunc(h.Operations, func(o Operation) bool { return o.isSealed() && o.HistoryIncomplete })
	})
}

// checkSeals checks that a decided answer reports a seal, or an incomplete history,
// if a command had confirmed one before the request, and only if one had started.
func (c *checker) checkSeals(e event) {
	sealed := sealEffect{isAllowed: c.hasUnrecordedRestore}
	erased := sealEffect{isAllowed: c.hasUnrecordedRestore}
	seals := c.histories[e.source].Seals
	for index := range seals {
		if seal := &seals[index]; seal.Covers(e.Operation) {
			sealed.add(seal, e)
			if slices.Contains(seal.ErasedGroups, e.Group) {
				erased.add(seal, e)
			}
		}
	}
	switch {
	case e.isSealed() && !sealed.isAllowed:
		c.reportEvent(RuleFalseRefusal, e, "no command had sealed the key")
	case !e.isSealed() && sealed.isRequired:
		c.reportEvent(RuleIgnoredSeal, e, "a seal of the key was confirmed earlier")
	case e.HistoryIncomplete && (!erased.isAllowed || !e.isSealed()):
		c.reportEvent(RuleHistoryIncomplete, e, "historyIncomplete is set, but the key was neither pruned nor restored")
	case !e.HistoryIncomplete && erased.isRequired:
		c.reportEvent(RuleHistoryIncomplete, e, "historyIncomplete is not set, but the key was pruned or restored earlier")
	}
}
