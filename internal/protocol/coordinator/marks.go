package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// markComparer decides how long a refusal waits for owners that could rule out a mark.
type markComparer struct {
	host  *host.Host
	queue *admission.Queue[*operation]
	// replyDeadlines has, by slot, until when a comparison of marks waits for that owner.
	replyDeadlines [topology.MaxReplicas]time.Time
}

// recordReply notes any reply of the owner at slot to a merge.
func (m *markComparer) recordReply(slot int) { m.replyDeadlines[slot] = time.Time{} }

// listMarks returns the digests that may have been accepted, by the replies to the current attempt.
func (o *operation) listMarks(majority int) []certificate.Digest {
	owners := o.attempt.tally.GetValid()
	tally := o.tallyMarks(owners)
	return tally.ListPossiblyAccepted(owners, majority)
}

func (o *operation) tallyMarks(owners quorum.Slots) (tally quorum.MarkTally) {
	for slot := range owners.All() {
		if o.attempt.marks != nil {
			tally.Add(slot, o.attempt.marks[slot]...)
		}
		if o.attempt.endorsed.Has(slot) {
			tally.Add(slot, o.Certificate.HeadDigest)
		}
	}
	return tally
}

// isAwaitingMarkComparison reports whether o, which a majority has answered, waits for further replies. It waits while
// they could complete a majority that lacks a digest which a refusal would list. An owner that has answered no
// merge for markComparisonTimeout is not awaited again, so a failed one delays only the first requests.
func (m *markComparer) isAwaitingMarkComparison(o *operation) bool {
	h, a := m.host, &o.attempt
	valid, majority := a.tally.GetValid(), h.Layout.Majority()
	if (valid&a.endorsed).Count() >= majority || o.epoch.MayLackHistory(o.Certificate.Round) {
		return false
	}
	tally := o.tallyMarks(valid)
	listedCount := len(tally.ListPossiblyAccepted(valid, majority))
	if listedCount == 0 || listedCount == len(tally.ListPossiblyAccepted(valid|m.getResponsiveOwners(), majority)) {
		return false
	}
	if a.markDeadline.IsZero() {
		a.markDeadline = h.Now.Add(markComparisonTimeout)
		m.queue.ReleaseKey(&o.entry) // Otherwise a burst for this key would be held during the wait.
	}
	for slot := range h.Layout.Replicas {
		if !valid.Has(slot) && m.replyDeadlines[slot].IsZero() {
			m.replyDeadlines[slot] = a.markDeadline
		}
	}
	if resendAt := h.Now.Add(markResendInterval); resendAt.Before(a.nextSend) {
		a.nextSend = resendAt
	}
	return !h.IsDue(a.markDeadline)
}

// getResponsiveOwners returns the owners that have not missed their element of replyDeadlines.
func (m *markComparer) getResponsiveOwners() (owners quorum.Slots) {
	for slot, deadline := range m.replyDeadlines[:m.host.Layout.Replicas] {
		if deadline.IsZero() || !m.host.IsDue(deadline) {
			owners |= bitset.Only(slot)
		}
	}
	return owners
}
