package linkpool

import (
	"errors"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

var (
	errUnresponsive = fmt.Errorf("no answer for %v", LinkTimeout)
	errUnneeded     = errors.New("the connection is not needed")
	errOutdated     = errors.New("the node has moved, or its key is revoked")
	errStalled      = errors.New("the network loses the connection's packets")
)

// Address is what a link dials.
type Address struct {
	Endpoint string
	// Protocol is one of package clientwire.
	Protocol string
}

// Link is one connection to a verifier. A closed link is never used again.
type Link struct {
	Address
	// Connection belongs to the environment.
	Connection any
	// Node is the verifier at the other end. It is set in advance for an owner,
	// and otherwise by HandleConnect.
	Node topology.NodeID
	// IsSpare means that the links to other owners make a majority, so this one's handshake may wait.
	IsSpare bool

	owner         *owner // nil if the link was opened by address, and not for a slot of a group
	machine       *machine
	keyGeneration topology.KeyGeneration
	isConnected   bool
	isClosed      bool
	// isRedial is set during a dial that follows a timeout.
	isRedial bool
	// openCount counts the unanswered requests, also those of attempts that have ended.
	openCount int
	// activeAt is the time of the last reply, or of the request that ended an idle period.
	activeAt time.Time
	// openedAt is the start of the dial, and connectedAt the end of its handshake.
	openedAt, connectedAt time.Time
	pings                 pingState
	// keptUntil is the earliest time at which a stall closes the link. A reply resets it.
	keptUntil time.Time
	// VotedAt is the time of the last vote. AddressCheckAt is the earliest for the next read of
	// the verifier's addresses. Both belong to package lookup.
	VotedAt, AddressCheckAt time.Time
}

func (p *Pool) newLink(address Address) *Link {
	return &Link{Address: address, machine: p.getOrAddMachine(address.Endpoint), openedAt: p.clock.Now()}
}

// IsOpen reports whether l is not nil, and is connecting or connected.
func (l *Link) IsOpen() bool { return l != nil && !l.isClosed }

// CountOpenRequests returns the number of unanswered requests.
func (l *Link) CountOpenRequests() int { return l.openCount }

// IsConnected reports whether the handshake of l has succeeded.
func (l *Link) IsConnected() bool { return l.isConnected }

// HasOwner reports whether l belongs to a slot of a group.
func (l *Link) HasOwner() bool { return l.owner != nil }

// GetKeyGeneration returns the generation of the verifier's TLS key.
func (l *Link) GetKeyGeneration() topology.KeyGeneration { return l.keyGeneration }

// isSilent reports whether l has open requests, and has answered none for longer than a working verifier takes.
func (l *Link) isSilent(clock *timing.Clock) bool {
	return l.openCount > 0 && clock.IsDue(l.activeAt.Add(timing.AttemptTimeout))
}

// GetActiveAt returns the time of the last reply, or of the request that ended an idle period.
func (l *Link) GetActiveAt() time.Time { return l.activeAt }

// HandleConnect reports the identity in the TLS certificate at the other end of
// link. After an error the driver must close the connection without sending.
func (p *Pool) HandleConnect(link *Link, node topology.NodeID, generation topology.KeyGeneration) error {
	// Nodes that share a host have certificates for the same address, and a vote
	// that counted for the wrong slot would break majorities.
	if link.owner != nil && node != link.Node {
		return fmt.Errorf("found %s, expected %s", node, link.Node)
	}
	if err := p.directory.CheckKey(node, generation); err != nil {
		return err
	}
	p.directory.MarkReached(node)
	link.Node, link.keyGeneration, link.isConnected = node, generation, true
	link.connectedAt = p.clock.Now()
	link.pings.roundTrip = p.clock.Now().Sub(link.openedAt) / 2 // one each for TCP and TLS
	p.endDial(link)
	p.RecordSiteAnswer(link)
	return nil
}

// HandleClose records that the driver has closed link, which must be open, or could not connect it.
func (p *Pool) HandleClose(link *Link, cause error) { p.markClosed(link, cause) }

// CloseIfUnusable closes link if it is unresponsive, or if the directory no longer trusts it. The first needs admitReplacement.
func (p *Pool) CloseIfUnusable(link *Link) {
	if !link.IsOpen() {
		return
	}
	var cause error
	node := p.directory.GetNode(link.Node)
	switch {
	case link.openCount > 0 && p.clock.IsDue(link.activeAt.Add(LinkTimeout)) && !p.environment.WillResume(link) && p.admitReplacement(link):
		// A link that outlasts a partition spares its owner a handshake with every client at the end.
		cause = errUnresponsive
	case link.owner != nil && node.Endpoint != link.Endpoint, link.isConnected && link.keyGeneration < node.MinKeyGeneration:
		cause = errOutdated
	default:
		return
	}
	// The attempts that wait for link notice at their next progress check. The caller is in the middle of
	// starting an attempt, and failing the others here would start more inside it.
	p.closeLink(link, cause)
}

// CloseIfStalled closes link if it has had no reply for MinStallTime, and loses packets. That needs admitReplacement.
func (p *Pool) CloseIfStalled(link *Link) {
	if link.IsOpen() && link.openCount > 0 && p.clock.IsDue(link.activeAt.Add(MinStallTime)) && p.clock.IsDue(link.keptUntil) &&
		p.environment.IsStalled(link) && p.admitReplacement(link) {
		p.closeLink(link, errStalled)
	}
}

// IsLosingPackets reports whether link is open, has had no reply for minRetransmissionTimeout, and is stalled.
func (p *Pool) IsLosingPackets(link *Link) bool {
	return link.IsOpen() && p.clock.IsDue(link.activeAt.Add(minRetransmissionTimeout)) && p.environment.IsStalled(link)
}

// CloseIfAlias closes an idle link to a seed that the directory knows under another endpoint.
// Any other link to a seed becomes that owner's link.
func (p *Pool) CloseIfAlias(link *Link) {
	if link.owner != nil || link.isClosed || link.openCount > 0 {
		return
	}
	if endpoint := p.directory.GetNode(link.Node).Endpoint; endpoint != "" && endpoint != link.Endpoint {
		p.closeLink(link, errUnneeded)
	}
}

func (p *Pool) closeLink(link *Link, cause error) {
	p.environment.Close(link)
	p.markClosed(link, cause)
}

func (p *Pool) markClosed(link *Link, cause error) {
	link.isClosed = true
	p.endDial(link)
	p.recordSiteClose(link, cause)
	if link.owner == nil {
		delete(p.endpointLinks, link.Address)
	} else if !errors.Is(cause, errOutdated) {
		link.owner.delayRedial(p, cause)
		link.owner.hasTimedOut = p.hasTimedOut(link, cause)
	}
}

// Send queues a request, and counts it as open until RecordReply.
func (p *Pool) Send(link *Link, frame []byte) {
	link.pings.recordRequest(p.clock.Now(), link.openCount == 0)
	if link.openCount == 0 {
		link.activeAt = p.clock.Now()
	}
	link.openCount++
	p.recordSiteRequest(link)
	p.environment.Send(link, frame)
}

// RecordReply ends one open request of link.
func (p *Pool) RecordReply(link *Link) {
	link.openCount, link.activeAt, link.keptUntil = max(link.openCount-1, 0), p.clock.Now(), time.Time{}
	if link.owner != nil {
		link.owner.failureCount = 0
	}
}
