// Package lookup fills a directory: it asks verifiers for the placement that a call needs, and reads pages in the background.
package lookup

import (
	"context"
	"net"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Resolver has the open lookups of one collector. C is the type of the calls that wait for them.
type Resolver[C any] struct {
	links    *linkpool.Pool
	clock    *timing.Clock
	resume   func(call C, failure outcome.Outcome)
	chooser  chooser
	isClosed bool
	// open is short, because calls for one key's epoch share a lookup.
	open []*lookup[C]
}

// lookup is one question about the directory, put to a few verifiers.
type lookup[C any] struct {
	resolver *Resolver[C]
	timer    timing.Timer
	request  clientwire.Lookup
	// unanswered has the links whose reply is outstanding.
	unanswered []*linkpool.Link
	failure    outcome.Outcome
	calls      []C
	// done, if set, gets the outcome of reading all pages.
	done func(error)
}

// NewResolver returns a resolver that passes each awaiting call to resume. failure is zero if
// the directory then has the call's group. The calls of one lookup share its result.
func NewResolver[C any](links *linkpool.Pool, clock *timing.Clock, resume func(call C, failure outcome.Outcome)) *Resolver[C] {
	return &Resolver[C]{links: links, clock: clock, resume: resume, chooser: chooser{links: links}}
}

// Close fails the open lookups, and ends the background reads.
func (r *Resolver[C]) Close() {
	r.isClosed = true
	for _, l := range slices.Clone(r.open) {
		r.endLookup(l, outcome.Outcome{Err: net.ErrClosed})
	}
}

// AwaitKey looks up the placement of key, and then resumes call.
func (r *Resolver[C]) AwaitKey(key certificate.Key, call C) {
	for _, l := range r.open {
		if l.request.Key.Committee == key.Committee && l.request.Key.Epoch == key.Epoch {
			l.calls = append(l.calls, call)
			return
		}
	}
	r.startLookup(&lookup[C]{request: clientwire.Lookup{Key: key}, calls: []C{call}}, r.chooser.chooseLookupLinks())
}

// RecordAnswer makes link a first choice for the next lookups.
func (r *Resolver[C]) RecordAnswer(link *linkpool.Link) { r.chooser.recordAnswer(link) }

// HandleAbstention reports whether a lookup awaited link's reply to id.
func (r *Resolver[C]) HandleAbstention(link *linkpool.Link, id clientwire.RequestID, failure outcome.Outcome) bool {
	l := r.takeLookup(link, id)
	if l != nil {
		r.failLookupLink(l, failure)
	}
	return l != nil
}

// HandleClose ends the waits for link.
func (r *Resolver[C]) HandleClose(link *linkpool.Link, failure outcome.Outcome) {
	for _, l := range slices.Clone(r.open) {
		r.HandleAbstention(link, l.request.ID, failure)
	}
}

// RefreshIfDue reads new placements and addresses in the background, so that the
// first call after a rollover needs no lookup of its own.
func (r *Resolver[C]) RefreshIfDue(isOutdated bool) {
	r.startRefresh(isOutdated, r.chooser.chooseRefreshLinks)
}

// RefreshAfterFailure reads the addresses, because the owners of failed may have been replaced or retired.
func (r *Resolver[C]) RefreshAfterFailure(failed *linkpool.Group) {
	r.startRefresh(true, func() []*linkpool.Link { return r.chooser.chooseLinksAfterFailure(failed) })
}

// startRefresh does nothing if a read of pages is open or not due. Each link gets a lookup of its
// own, so that an outdated reply does not end the wait for the others.
func (r *Resolver[C]) startRefresh(isOutdated bool, chooseLinks func() []*linkpool.Link) {
	isReading := slices.ContainsFunc(r.open, func(l *lookup[C]) bool { return l.request.Key.Committee == "" })
	if !isReading && !r.isClosed && directory.ClaimRefresh(r.links.Directory, r.clock.Now(), isOutdated) {
		for _, link := range chooseLinks() {
			r.startLookup(&lookup[C]{request: r.links.Directory.BuildPageRequest()}, []*linkpool.Link{link})
		}
	}
}

// Refresh reads the addresses and the placements that are not entirely sealed. It
// calls done once, during an event.
func (r *Resolver[C]) Refresh(done func(error)) {
	directory.ClaimRefresh(r.links.Directory, r.clock.Now(), true)
	r.startLookup(&lookup[C]{request: r.links.Directory.BuildPageRequest(), done: done}, r.chooser.chooseLookupLinks())
}

func (r *Resolver[C]) startLookup(l *lookup[C], links []*linkpool.Link) {
	l.resolver = r
	l.timer.Handler, l.request.ID, l.failure = l, r.links.NewRequestID(), outcome.Outcome{Err: context.DeadlineExceeded}
	l.unanswered = links
	r.open = append(r.open, l)
	r.clock.SetTimer(&l.timer, r.clock.Now().Add(timing.AttemptTimeout))
	for _, link := range l.unanswered {
		r.links.Send(link, r.links.Encode(&l.request))
	}
}

// takeLookup returns the open lookup that link answers with id, or nil.
func (r *Resolver[C]) takeLookup(link *linkpool.Link, id clientwire.RequestID) *lookup[C] {
	for _, l := range r.open {
		if index := slices.Index(l.unanswered, link); index >= 0 && l.request.ID == id {
			l.unanswered = slices.Delete(l.unanswered, index, index+1)
			return l
		}
	}
	return nil
}

// HandleReply adds reply to the directory, if a lookup awaits it.
func (r *Resolver[C]) HandleReply(link *linkpool.Link, reply *clientwire.LookupReply) {
	r.chooser.recordAnswer(link)
	l := r.takeLookup(link, reply.ID)
	if l == nil {
		return
	}
	if err := directory.AddSizeClaim(r.links.Directory.GroupSize, link.Node, reply.Replicas); err != nil {
		r.failLookupLink(l, outcome.Outcome{Err: err})
		return
	}
	directory.JoinReply(r.links.Directory, &l.request, reply)
	isPage := l.request.Key.Committee == ""
	switch {
	case !isPage && r.links.FindGroup(l.request.Key, r.links.Directory.FindStripes(l.request.Key)) == nil:
		r.failLookupLink(l, outcome.NewHold(certificate.ReasonNoMajority))
	case isPage && l.request.FirstEpochID < reply.NextEpochID && reply.NextEpochID < reply.EpochCount:
		r.removeLookup(l)
		r.startLookup(&lookup[C]{request: r.links.Directory.BuildPageRequest(), done: l.done}, []*linkpool.Link{link})
	default:
		r.endLookup(l, outcome.Outcome{})
	}
}

// failLookupLink records why one verifier gave no usable reply.
func (r *Resolver[C]) failLookupLink(l *lookup[C], failure outcome.Outcome) {
	l.failure.Raise(failure)
	// A verifier reports an unknown committee only after a majority read of the registry log.
	isFinal := failure.Result != nil && failure.Result.Reason == certificate.ReasonUnknownCommittee
	if isFinal || len(l.unanswered) == 0 {
		r.endLookup(l, l.failure)
	}
}

func (l *lookup[C]) HandleTimeout() {
	l.resolver.endLookup(l, l.failure)
}

func (r *Resolver[C]) removeLookup(l *lookup[C]) {
	r.clock.StopTimer(&l.timer)
	r.open = slices.DeleteFunc(r.open, func(other *lookup[C]) bool { return other == l })
}

// endLookup resumes the calls of l. failure is zero after a usable reply.
func (r *Resolver[C]) endLookup(l *lookup[C], failure outcome.Outcome) {
	r.removeLookup(l)
	if !failure.IsZero() {
		r.chooser.forgetAnswers()
	}
	if l.done != nil {
		l.done(failure.ToError())
	}
	for _, call := range l.calls {
		r.resume(call, failure)
	}
}
