package lookup

import (
	"context"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// lookup is one question about the directory, put to a few verifiers.
type lookup struct {
	resolver *Resolver
	timer    timing.Timer
	request  clientwire.Lookup
	// unanswered has the links whose reply is outstanding.
	unanswered []*linkpool.Link
	// asked has every link that got the request.
	asked     []*linkpool.Link
	startedAt time.Time
	failure   outcome.Outcome
	// Of calls, only the first initialCallCount began before the request was sent.
	calls            []Waiter
	initialCallCount int
	// group, if set, has attempts that wait for its addresses.
	group *linkpool.Group
	// done, if set, gets the outcome of reading all pages.
	done func(error)
	// followsFailure asks for all addresses, whichever version the directory has.
	followsFailure bool
}

// isAddressCheck reports whether l concerns one verifier, so that it must cause no dial to another.
func (l *lookup) isAddressCheck() bool { return l.request.FirstEpochID == directory.NoPlacements }

func (l *lookup) isPage() bool { return l.request.Key.Committee == "" && !l.isAddressCheck() }

// RefreshIfDue reads new placements and addresses in the background, so that the
// first call after a rollover needs no lookup of its own.
func (r *Resolver) RefreshIfDue(isOutdated bool) {
	r.startRefresh(isOutdated, false, r.chooseRefreshLinks)
}

// RefreshIfStale keeps the directory current while no calls arrive. Without it, an idle client
// would know no address once all nodes had moved.
func (r *Resolver) RefreshIfStale() {
	if len(r.directory.ListNodeIDs()) > 0 {
		r.RefreshIfDue(false)
	}
}

// RefreshAfterFailure reads the addresses, because the owners may have been replaced, or a report was false.
func (r *Resolver) RefreshAfterFailure() { r.startRefresh(true, true, r.chooseOtherLink) }

// startRefresh does nothing if a read of pages is open or not due.
func (r *Resolver) startRefresh(isOutdated, followsFailure bool, chooseLinks func() []*linkpool.Link) {
	if slices.ContainsFunc(r.open, (*lookup).isPage) || r.isClosed || !r.directory.ClaimRefresh(r.clock.Now(), isOutdated) {
		return
	}
	l := &lookup{request: r.directory.BuildPageRequest(), followsFailure: followsFailure}
	if followsFailure {
		l.request.AddressBookVersion = 0
	}
	r.startLookup(l, chooseLinks())
}

// Refresh reads the addresses and the placements that are not entirely sealed. It
// calls done once, during an event.
func (r *Resolver) Refresh(done func(error)) {
	r.directory.ClaimRefresh(r.clock.Now(), true)
	r.startLookup(&lookup{request: r.directory.BuildPageRequest(), done: done}, r.chooseLookupLinks())
}

// AwaitPlacement resumes or fails call once the group of key is known, or the lookup has failed.
func (r *Resolver) AwaitPlacement(call Waiter, key certificate.Key) {
	for _, open := range r.open {
		if open.request.Key.Committee == key.Committee && open.request.Key.Epoch == key.Epoch {
			open.calls = append(open.calls, call)
			return
		}
	}
	if r.prober.isBlocked() {
		r.prober.waiting = append(r.prober.waiting, call)
		return
	}
	r.startLookup(&lookup{request: clientwire.Lookup{Key: key}, calls: []Waiter{call}}, r.chooseLookupLinks())
}

func (r *Resolver) startLookup(l *lookup, links []*linkpool.Link) {
	l.resolver, l.timer.Handler = r, l
	l.request.ID, l.failure = r.issueID(), outcome.Outcome{Err: context.DeadlineExceeded}
	l.request.IncludeMeshName = true
	l.unanswered, l.asked, l.startedAt, l.initialCallCount = links, slices.Clone(links), r.clock.Now(), len(l.calls)
	r.open = append(r.open, l)
	r.clock.SetTimer(&l.timer, r.clock.Now().Add(HedgeDelay))
	for _, link := range l.unanswered {
		r.sendRequest(l, link)
	}
}

// widenLookup asks one more verifier, and reports whether it did.
func (r *Resolver) widenLookup(l *lookup) bool {
	limit := maxLinks
	if l.done == nil && len(l.calls) == 0 {
		limit = FanOut
	}
	if l.group != nil || l.isAddressCheck() || len(l.asked) >= limit {
		return false
	}
	link := r.chooseFurtherLink(l.asked)
	if link == nil {
		return false
	}
	l.asked, l.unanswered = append(l.asked, link), append(l.unanswered, link)
	r.sendRequest(l, link)
	return true
}

// takeLookup returns the open lookup that link answers with id, or nil.
func (r *Resolver) takeLookup(link *linkpool.Link, id clientwire.RequestID) *lookup {
	for _, l := range r.open {
		if index := slices.Index(l.unanswered, link); index >= 0 && l.request.ID == id {
			l.unanswered = slices.Delete(l.unanswered, index, index+1)
			return l
		}
	}
	return nil
}

// HandleReply adds reply to the directory, and continues or ends its lookup.
func (r *Resolver) HandleReply(link *linkpool.Link, reply *clientwire.LookupReply) {
	l := r.takeLookup(link, reply.ID)
	if l == nil {
		r.joinOverduePage(link, reply)
		return
	}
	if err := r.directory.GroupSize.CheckReported(link.Node, reply.Replicas); err != nil {
		r.failLookupLink(l, outcome.Outcome{Err: err})
		return
	}
	r.directory.JoinReply(directory.Origin{Node: link.Node, KeyGeneration: link.GetKeyGeneration(), Link: link, FollowsFailure: l.followsFailure}, reply, l.isPage())
	if len(reply.Nodes) > 0 {
		r.pool.LimitGroupVersions()
	}
	switch {
	case l.request.Key.Committee != "" && r.pool.FindPlacedGroup(l.request.Key) == nil:
		r.failLookupLink(l, outcome.NewHold(certificate.ReasonNoMajority))
	case l.isPage() && l.request.FirstEpochID < reply.NextEpochID && reply.NextEpochID < reply.EpochCount:
		r.removeLookup(l)
		r.startLookup(&lookup{request: r.directory.BuildPageRequest(), done: l.done}, []*linkpool.Link{link})
	default:
		r.endLookup(l, outcome.Outcome{})
	}
}

// joinOverduePage keeps the placements of a page that a congested path has delayed. Each later
// read of that page would time out too, and each of its epochs would need a lookup.
func (r *Resolver) joinOverduePage(link *linkpool.Link, reply *clientwire.LookupReply) {
	index := slices.IndexFunc(r.overduePages, func(l *lookup) bool { return l.request.ID == reply.ID && slices.Contains(l.unanswered, link) })
	if index >= 0 && r.directory.GroupSize.CheckReported(link.Node, reply.Replicas) == nil {
		r.directory.JoinOverduePage(r.overduePages[index].request.FirstEpochID, reply)
		r.overduePages = slices.Delete(r.overduePages, index, index+1)
	}
}

// failLookupLink records why one verifier gave no usable reply.
func (r *Resolver) failLookupLink(l *lookup, failure outcome.Outcome) {
	l.failure.Raise(failure)
	// A verifier reports an unknown committee only after a majority read of the registry log.
	if failure.IsUnknownCommittee() || len(l.unanswered) == 0 && (l.failure.GetRank() > outcome.RankUnreachable || !r.widenLookup(l)) {
		r.endLookup(l, l.failure)
	}
}

// HandleTimeout implements timing.Handler.
func (l *lookup) HandleTimeout() {
	r := l.resolver
	for _, link := range l.unanswered {
		r.pool.CloseIfStalled(link)
	}
	if age := r.clock.Now().Sub(l.startedAt); age < timing.AttemptTimeout {
		r.widenLookup(l)
		r.clock.SetTimer(&l.timer, l.startedAt.Add(min(2*age, timing.AttemptTimeout)))
		return
	}
	if l.isPage() {
		r.overduePages = append(slices.Delete(r.overduePages, 0, max(len(r.overduePages)+1-maxOverduePages, 0)), l)
	}
	r.endLookup(l, l.failure)
}

func (r *Resolver) removeLookup(l *lookup) {
	r.clock.StopTimer(&l.timer)
	r.open = slices.DeleteFunc(r.open, func(other *lookup) bool { return other == l })
}

// endLookup resumes the lookup's calls, or concludes them if failure is not zero.
func (r *Resolver) endLookup(l *lookup, failure outcome.Outcome) {
	r.removeLookup(l)
	hasFailed := !failure.IsZero()
	if hasFailed && !l.isAddressCheck() {
		clear(r.recentLinks[:]) // the next lookup asks other verifiers
	}
	if len(l.calls) > 0 {
		r.prober.setActive(hasFailed && failure.GetRank() <= outcome.RankUnreachable)
	}
	if l.done != nil {
		l.done(failure.ToError())
	}
	if l.group != nil && !hasFailed {
		r.handleAddresses(l.group)
	}
	if late := l.calls[l.initialCallCount:]; len(late) > 0 && failure.IsUnknownCommittee() {
		// The epoch may have been registered between the request and the start of these calls.
		l.calls = l.calls[:l.initialCallCount]
		r.startLookup(&lookup{request: clientwire.Lookup{Key: l.request.Key}, calls: late}, r.chooseLookupLinks())
	}
	for _, call := range l.calls {
		if hasFailed {
			call.Fail(failure.Clone())
		} else {
			call.Resume()
		}
	}
}
