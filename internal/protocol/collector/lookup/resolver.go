// Package lookup fills a directory. It asks verifiers for the placements that calls wait for, and
// reads new placements and addresses in the background.
package lookup

import (
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

const (
	// FanOut verifiers get each lookup for which a call waits, so that no single one delays it.
	FanOut = 3
	// HedgeDelay, and each doubling of it, makes a lookup ask one more verifier. It also does so if all so
	// far were unreachable. It asks at most maxLinks or, if nothing waits for it, FanOut.
	HedgeDelay = 250 * time.Millisecond
	maxLinks   = 16
	// AddressCheckInterval bounds the reads of one owner's addresses that its late votes and abstentions cause.
	AddressCheckInterval = time.Second
	// maxOverduePages covers the reads of one collector during linkpool.LinkTimeout.
	maxOverduePages = 6
)

// Waiter is a call that waits for a placement. Both methods do nothing if it no longer waits.
type Waiter interface {
	Resume()
	Fail(outcome.Outcome)
}

// Config holds a resolver's inputs.
type Config struct {
	Clock     *timing.Clock
	Directory *directory.Directory
	Pool      *linkpool.Pool
	Random    *rand.Rand
	IssueID   func() clientwire.RequestID
	// HandleAddresses is called when the directory may have newer addresses of a group.
	HandleAddresses func(*linkpool.Group)
}

// Resolver holds the open lookups of one collector.
type Resolver struct {
	clock           *timing.Clock
	directory       *directory.Directory
	pool            *linkpool.Pool
	random          *rand.Rand
	issueID         func() clientwire.RequestID
	handleAddresses func(*linkpool.Group)

	// open is short, because calls for one key's epoch share a lookup.
	open []*lookup
	// overduePages are the last reads of a page that have timed out.
	overduePages []*lookup
	prober       prober
	// recentLinks are the last links that answered. A lookup on them needs no handshake.
	recentLinks [FanOut]*linkpool.Link
	// untriedTargets has the indexes of the lookup targets that chooseOtherLink has yet to draw in its current pass.
	untriedTargets []int
	isClosed       bool
	coder          codec.Coder
}

// NewResolver returns a resolver without lookups.
func NewResolver(config Config) *Resolver {
	r := &Resolver{
		clock: config.Clock, directory: config.Directory, pool: config.Pool, random: config.Random,
		issueID: config.IssueID, handleAddresses: config.HandleAddresses,
	}
	r.prober.resolver, r.prober.timer.Handler = r, &r.prober
	return r
}

// GetRecentLinks returns the links that answered last, the latest first. Elements may be nil.
func (r *Resolver) GetRecentLinks() [FanOut]*linkpool.Link { return r.recentLinks }

func (r *Resolver) sendRequest(l *lookup, link *linkpool.Link) {
	r.pool.Send(link, clientwire.Append(&r.coder, nil, &l.request))
}

// HandleAbstention reports whether id belongs to a lookup that waited for link.
func (r *Resolver) HandleAbstention(link *linkpool.Link, id clientwire.RequestID, failure outcome.Outcome) bool {
	l := r.takeLookup(link, id)
	if l != nil {
		r.failLookupLink(l, failure)
	}
	return l != nil
}

// HandleClose continues the lookups that waited for link without it.
func (r *Resolver) HandleClose(link *linkpool.Link, failure outcome.Outcome) {
	for _, l := range slices.Clone(r.open) {
		if slices.Contains(l.unanswered, link) {
			r.HandleAbstention(link, l.request.ID, failure)
		}
	}
}

// Close fails the open lookups, and ends the background reads.
func (r *Resolver) Close() {
	r.isClosed = true
	for _, l := range slices.Clone(r.open) {
		r.endLookup(l, outcome.Outcome{Err: net.ErrClosed})
	}
}
