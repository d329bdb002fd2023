package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// listMarks returns the digests that may have been accepted, by the replies of owners to the current attempt.
func (c *Coordinator) listMarks(o *operation, owners quorum.Slots) []certificate.Digest {
	tally := o.tallyMarks(owners)
	return tally.ListPossiblyAccepted(owners, c.host.Layout.Majority())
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
func (c *Coordinator) isAwaitingMarkComparison(o *operation) bool {
	h, a := c.host, &o.attempt
	valid, majority := a.tally.GetValid(), h.Layout.Majority()
	if (valid&a.endorsed).Count() >= majority || o.epoch.MayLackHistory(o.Certificate.Round) {
		return false
	}
	tally := o.tallyMarks(valid)
	listedCount := len(tally.ListPossiblyAccepted(valid, majority))
	if listedCount == 0 || listedCount == len(tally.ListPossiblyAccepted(valid|c.getResponsiveOwners(), majority)) {
		return false
	}
	if a.markDeadline.IsZero() {
		a.markDeadline = h.Now.Add(markComparisonTimeout)
		c.queue.ReleaseKey(&o.entry) // Otherwise a burst for this key would be held during the wait.
	}
	for slot := range h.Layout.Replicas {
		if !valid.Has(slot) && c.replyDeadlines[slot].IsZero() {
			c.replyDeadlines[slot] = a.markDeadline
		}
	}
	if resendAt := h.Now.Add(markResendInterval); resendAt.Before(a.nextSend) {
		a.nextSend = resendAt
	}
	return !h.IsDue(a.markDeadline)
}

// getResponsiveOwners returns the owners that have not missed their element of replyDeadlines.
func (c *Coordinator) getResponsiveOwners() (owners quorum.Slots) {
	for slot, deadline := range c.replyDeadlines[:c.host.Layout.Replicas] {
		if deadline.IsZero() || !c.host.IsDue(deadline) {
			owners |= bitset.Only(slot)
		}
	}
	return owners
}
