package linkpool

import (
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Link is one connection to a verifier. A closed link is never used again.
// Drivers hold links, so the operations that change one are methods of Pool.
type Link struct {
	Address
	// Connection belongs to the environment.
	Connection any
	// Node is the verifier at the other end. It is set in advance for an owner,
	// and otherwise by HandleConnect.
	Node topology.NodeID

	pool          *Pool
	owner         *owner // nil if the link was opened by address, and not for a slot of a group
	keyGeneration topology.KeyGeneration
	isConnected   bool
	isClosed      bool
	// openCount counts the unanswered requests, also those of attempts that have ended.
	openCount int
	// activeAt is the time of the dial, the handshake, the last reply, or the request that ended an idle period.
	activeAt time.Time
	// suspectedAt is when the link was first found unresponsive although the network had not stalled it.
	suspectedAt time.Time
	hasAnswered bool
	index       int // in Pool.open
}

// Address is where a link leads.
type Address struct {
	Endpoint string
	// Protocol is one of package clientwire.
	Protocol string
}

// IsOpen reports whether l is connected or connecting. l may be nil.
func (l *Link) IsOpen() bool { return l != nil && !l.isClosed }

// HasAnswered reports whether l has ever delivered a reply.
func (l *Link) HasAnswered() bool { return l.hasAnswered }

// HasOpenRequests reports whether a reply on l is outstanding.
func (l *Link) HasOpenRequests() bool { return l.openCount > 0 }

// GetKeyGeneration returns that of the TLS certificate at the other end.
func (l *Link) GetKeyGeneration() topology.KeyGeneration { return l.keyGeneration }

// HasGroup reports whether l was opened for a slot of a group, and not by address.
func (l *Link) HasGroup() bool { return l.owner != nil }

// IsInGroup reports whether l was opened for a slot of g.
func (l *Link) IsInGroup(g *Group) bool { return l.owner != nil && l.owner.group == g }

// HandleConnect checks the identity at the other end. If l replaces a stalled link, it closes and returns that link.
func (p *Pool) HandleConnect(l *Link, node topology.NodeID, generation topology.KeyGeneration) (replaced *Link, err error) {
	// Nodes that share a host have certificates for the same address, and a vote
	// that counted for the wrong slot would break majorities.
	if l.owner != nil && node != l.Node {
		return nil, fmt.Errorf("found %s, expected %s", node, l.Node)
	}
	if err := p.Directory.CheckKey(node, generation); err != nil {
		return nil, err
	}
	l.Node, l.keyGeneration, l.isConnected = node, generation, true
	l.activeAt = p.clock.Now()
	if o := l.owner; o != nil && o.replacement == l && l.IsOpen() {
		replaced = o.voteLink
		replaced.close(ErrReplaced)
	}
	return replaced, nil
}

// Send queues a request, which stays open until RecordReply. It does not retain frame.
func (p *Pool) Send(l *Link, frame []byte) {
	if l.openCount == 0 {
		l.activeAt = p.clock.Now()
	}
	l.openCount++
	p.Environment.Send(l, frame)
}

// RecordReply ends one open request on l.
func (p *Pool) RecordReply(l *Link) {
	l.openCount, l.activeAt = max(l.openCount-1, 0), p.clock.Now()
	l.hasAnswered = true
	if o := l.owner; o != nil {
		o.failureCount = 0
		if l == o.voteLink {
			o.replacement.close(errUnneeded)
		}
	}
}

// HandleClose records that the environment has closed l, which was open.
func (p *Pool) HandleClose(l *Link, cause error) {
	p.remove(l, cause)
	if outcome.IsDescriptorExhaustion(cause) {
		p.releaseSpareLinks()
	}
	p.prober.handleClose(l)
}

// close leaves the attempts that wait for l to their stall checks and timeouts. The caller may be in
// the middle of starting an attempt, and failing the others here would start more inside it. l may be nil.
func (l *Link) close(cause error) {
	if l.IsOpen() {
		l.pool.Environment.Close(l)
		l.pool.remove(l, cause)
	}
}

// CloseIfUnusable closes l if its verifier is unresponsive, or if the directory no longer trusts it. l may be nil.
// A link that a partition has stalled stays open, so that the end of the partition needs no handshake.
func (p *Pool) CloseIfUnusable(l *Link) {
	if !l.IsOpen() {
		return
	}
	switch node := p.Directory.GetNode(l.Node); {
	case l.owner != nil && node.Endpoint != l.Endpoint, l.isConnected && l.keyGeneration < node.MinKeyGeneration:
		l.close(errOutdated)
	case !l.IsUnresponsive(LinkTimeout):
	case l.owner == nil || l != l.owner.voteLink:
		l.close(errUnresponsive)
	case p.Environment.IsStalled(l):
		l.suspectedAt = time.Time{}
	case l.suspectedAt.Before(l.activeAt): // A partition may just have ended, so the replies get time to arrive.
		l.suspectedAt = p.clock.Now()
	case p.clock.IsDue(l.suspectedAt.Add(timing.AttemptTimeout)):
		l.close(errUnresponsive)
	}
}

// IsUnresponsive reports whether l has open requests, and has answered none for timeout.
func (l *Link) IsUnresponsive(timeout time.Duration) bool {
	return l.openCount > 0 && l.pool.clock.IsDue(l.activeAt.Add(timeout))
}

func (l *Link) isStalled() bool {
	return l.pool.clock.IsDue(l.activeAt.Add(max(l.owner.group.GetStallCheckDelay(), MinStallTime))) && l.pool.Environment.IsStalled(l)
}

func (l *Link) isSpare() bool {
	return l.owner == nil || l != l.owner.voteLink || l.owner.group.GetOpenSlots().Count() > l.owner.group.Layout.Majority()
}

// AppendLink adds link if it is open and leads to another endpoint than those of links.
func AppendLink(links []*Link, link *Link) []*Link {
	if !link.IsOpen() || slices.ContainsFunc(links, func(other *Link) bool { return other.Endpoint == link.Endpoint }) {
		return links
	}
	return append(links, link)
}
