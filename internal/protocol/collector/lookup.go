package collector

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

type lookupState struct {
	// open is short, because calls for one key's epoch share a lookup.
	open []*lookup
	// recentLinks are the last links that answered. A lookup on them needs no handshake.
	recentLinks [lookupFanOut]*Link
}

// lookup is one question about the directory, put to a few verifiers.
type lookup struct {
	timer   timer
	request clientwire.Lookup
	// unanswered has the links whose reply is outstanding.
	unanswered []*Link
	// asked has every link that got the request.
	asked     []*Link
	startedAt time.Time
	failure   outcome
	// Of calls, only the first initialCallCount began before the request was sent.
	calls            []*Call
	initialCallCount int
	// group, if set, has attempts that wait for its addresses.
	group *group
	// done, if set, gets the outcome of reading all pages.
	done func(error)
	// followsFailure asks for all addresses, whichever version the directory has.
	followsFailure bool
}

// noPlacements is the FirstEpochID of a lookup that reads only addresses.
const noPlacements = math.MaxUint32

// isAddressCheck reports whether l concerns one verifier, so that it must cause no dial to another.
func (l *lookup) isAddressCheck() bool { return l.request.FirstEpochID == noPlacements }

func (l *lookup) isPage() bool { return l.request.Key.Committee == "" && !l.isAddressCheck() }

// refreshSchedule paces the page reads of all collectors that share a directory.
type refreshSchedule struct{ earliest, latest time.Time }

// claimRefresh reports whether the caller should read pages now.
func (d *Directory) claimRefresh(now time.Time, isOutdated bool) bool {
	isDue := func() bool { return !now.Before(d.refresh.latest) || isOutdated && !now.Before(d.refresh.earliest) }
	d.mutex.RLock()
	mayBeDue := len(d.seeds) > 0 && isDue()
	d.mutex.RUnlock()
	if !mayBeDue {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isClaimed := isDue()
	if isClaimed {
		d.refresh = refreshSchedule{now.Add(minRefreshInterval), now.Add(maxRefreshInterval)}
	}
	return isClaimed
}

func (d *Directory) isBehind(vote *clientwire.Vote) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return vote.EpochCount > d.nextEpochID || vote.AddressBookVersion > d.addressBookVersion
}

func (d *Directory) buildPageRequest() clientwire.Lookup {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return clientwire.Lookup{FirstEpochID: d.nextEpochID, AddressBookVersion: d.addressBookVersion}
}

// refreshIfDue reads new placements and addresses in the background, so that the
// first call after a rollover needs no lookup of its own.
func (c *Collector) refreshIfDue(isOutdated bool) {
	c.startRefresh(isOutdated, false, c.chooseRefreshLinks)
}

// RefreshIfStale keeps the directory current while no calls arrive. Without it, an idle client
// would know no address once all nodes had moved.
func (c *Collector) RefreshIfStale() {
	if len(c.Directory.listNodeIDs()) > 0 {
		c.refreshIfDue(false)
	}
}

// refreshAfterFailure reads the addresses, because the owners may have been replaced, or a report was false.
func (c *Collector) refreshAfterFailure() { c.startRefresh(true, true, c.chooseOtherLink) }

// startRefresh does nothing if a read of pages is open or not due.
func (c *Collector) startRefresh(isOutdated, followsFailure bool, chooseLinks func() []*Link) {
	if slices.ContainsFunc(c.lookups.open, (*lookup).isPage) || c.isClosed || !c.Directory.claimRefresh(c.now, isOutdated) {
		return
	}
	l := &lookup{request: c.Directory.buildPageRequest(), followsFailure: followsFailure}
	if followsFailure {
		l.request.AddressBookVersion = 0
	}
	c.startLookup(l, chooseLinks())
}

// Refresh reads the addresses and the placements that are not entirely sealed. It
// calls done once, during an event.
func (c *Collector) Refresh(done func(error)) {
	c.Directory.claimRefresh(c.now, true)
	c.startLookup(&lookup{request: c.Directory.buildPageRequest(), done: done}, c.chooseLookupLinks())
}

func (c *Collector) awaitLookup(call *Call) {
	c.wait(call)
	key := call.Certificate.Key
	for _, open := range c.lookups.open {
		if open.request.Key.Committee == key.Committee && open.request.Key.Epoch == key.Epoch {
			open.calls = append(open.calls, call)
			return
		}
	}
	c.startLookup(&lookup{request: clientwire.Lookup{Key: key}, calls: []*Call{call}}, c.chooseLookupLinks())
}

func (c *Collector) startLookup(l *lookup, links []*Link) {
	l.timer.owner, l.request.ID, l.failure = l, c.requestIDs.issueID(), outcome{err: context.DeadlineExceeded}
	l.unanswered, l.asked, l.startedAt, l.initialCallCount = links, slices.Clone(links), c.now, len(l.calls)
	c.lookups.open = append(c.lookups.open, l)
	c.setTimer(&l.timer, c.now.Add(lookupHedgeDelay))
	for _, link := range l.unanswered {
		c.sendRequest(link, c.encode(&l.request))
	}
}

// widenLookup asks one more verifier, and reports whether it did.
func (c *Collector) widenLookup(l *lookup) bool {
	limit := maxLookupLinks
	if l.done == nil && len(l.calls) == 0 {
		limit = lookupFanOut
	}
	if l.group != nil || l.isAddressCheck() || len(l.asked) >= limit {
		return false
	}
	link := c.chooseFurtherLink(l.asked)
	if link == nil {
		return false
	}
	l.asked, l.unanswered = append(l.asked, link), append(l.unanswered, link)
	c.sendRequest(link, c.encode(&l.request))
	return true
}

// takeLookup returns the open lookup that link answers with id, or nil.
func (c *Collector) takeLookup(link *Link, id clientwire.RequestID) *lookup {
	for _, l := range c.lookups.open {
		if index := slices.Index(l.unanswered, link); index >= 0 && l.request.ID == id {
			l.unanswered = slices.Delete(l.unanswered, index, index+1)
			return l
		}
	}
	return nil
}

func (c *Collector) handleLookupReply(link *Link, reply *clientwire.LookupReply) {
	l := c.takeLookup(link, reply.ID)
	if l == nil {
		return
	}
	if err := c.Directory.GroupSize.checkReported(link.Node, reply.Replicas); err != nil {
		c.failLookupLink(l, outcome{err: err})
		return
	}
	c.Directory.joinReply(l, link, reply)
	if len(reply.Nodes) > 0 {
		c.limitGroupVersions()
	}
	switch {
	case l.request.Key.Committee != "" && c.findPlacedGroup(l.request.Key) == nil:
		c.failLookupLink(l, newHold(certificate.ReasonNoMajority))
	case l.isPage() && l.request.FirstEpochID < reply.NextEpochID && reply.NextEpochID < reply.EpochCount:
		c.removeLookup(l)
		c.startLookup(&lookup{request: c.Directory.buildPageRequest(), done: l.done}, []*Link{link})
	default:
		c.endLookup(l, outcome{})
	}
}

// failLookupLink records why one verifier gave no usable reply.
func (c *Collector) failLookupLink(l *lookup, failure outcome) {
	l.failure.raise(failure)
	// A verifier reports an unknown committee only after a majority read of the registry log.
	if failure.isUnknownCommittee() || len(l.unanswered) == 0 && (rankFailure(l.failure) > rankUnreachable || !c.widenLookup(l)) {
		c.endLookup(l, l.failure)
	}
}

func (l *lookup) handleTimeout(c *Collector) {
	for _, link := range l.unanswered {
		c.closeIfStalled(link)
	}
	if age := c.now.Sub(l.startedAt); age < AttemptTimeout {
		c.widenLookup(l)
		c.setTimer(&l.timer, l.startedAt.Add(min(2*age, AttemptTimeout)))
		return
	}
	c.endLookup(l, l.failure)
}

func (c *Collector) removeLookup(l *lookup) {
	c.stopTimer(&l.timer)
	c.lookups.open = slices.DeleteFunc(c.lookups.open, func(other *lookup) bool { return other == l })
}

// endLookup resumes the lookup's calls, or concludes them if failure is not zero.
func (c *Collector) endLookup(l *lookup, failure outcome) {
	c.removeLookup(l)
	hasFailed := failure != outcome{}
	if hasFailed && !l.isAddressCheck() {
		clear(c.lookups.recentLinks[:]) // the next lookup asks other verifiers
	}
	if l.done != nil {
		l.done(failure.toError())
	}
	if l.group != nil && !hasFailed {
		c.applyNewerAddresses(l.group)
	}
	if late := l.calls[l.initialCallCount:]; len(late) > 0 && failure.isUnknownCommittee() {
		// The epoch may have been registered between the request and the start of these calls.
		l.calls = l.calls[:l.initialCallCount]
		c.startLookup(&lookup{request: clientwire.Lookup{Key: l.request.Key}, calls: late}, c.chooseLookupLinks())
	}
	for _, call := range l.calls {
		if !call.isWaiting {
			continue
		}
		call.isWaiting = false
		if hasFailed {
			c.conclude(call, failure.clone())
		} else {
			c.route(call)
		}
	}
}
