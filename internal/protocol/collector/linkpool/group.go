package linkpool

import (
	"errors"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Group holds the links to one group of owners.
type Group struct {
	ID     topology.GroupID
	Layout topology.Layout
	// AttemptCount is the number of open attempts, which the collector maintains.
	AttemptCount int
	// AddressBookVersion is at most that of the directory's addresses of the owners.
	AddressBookVersion uint64

	pool   *Pool
	owners []owner
	// coordinatorSlot is the first choice in coordinated mode. The majority from firstSlot on is not spare.
	coordinatorSlot, firstSlot int
}

type owner struct {
	voteLink, verifyLink *Link
	// After a failure the owner is not dialed until redialAt, which also spreads the
	// handshakes of all clients after a restart.
	redialAt     time.Time
	dialedAt     time.Time
	failureCount int
	lastError    error
	// hasTimedOut means that the last link has closed for lack of an answer, so a dial needs admitRedial.
	hasTimedOut bool
	// site is nil if the owner has none. deferredUntil is set by spreadRedials.
	site          *site
	deferredUntil time.Time
}

func (o *owner) delayRedial(p *Pool, cause error) {
	doublingCount := o.failureCount
	if errors.Is(cause, syscall.ECONNREFUSED) { // The machine runs, so its node may return at any moment, and a dial costs it almost nothing.
		doublingCount = min(doublingCount, 1)
	}
	o.redialAt, o.lastError = p.clock.Now().Add(timing.DrawBackoff(p.random, 2*timing.FirstRetryDelay, doublingCount)), cause
	o.failureCount++
}

// UpdateAddressBookVersion reads AddressBookVersion from the directory.
func (g *Group) UpdateAddressBookVersion() {
	g.AddressBookVersion = g.pool.directory.GetAddressBookVersion(g.Layout.Owner(g.ID, 0))
}

// GetConnectedLink returns the vote link of the owner at slot, or nil unless it is connected.
func (g *Group) GetConnectedLink(slot int) *Link {
	if link := g.owners[slot].voteLink; link.IsOpen() && link.isConnected {
		return link
	}
	return nil
}

// GetDialedAt returns the time of the last dial to the owner at slot.
func (g *Group) GetDialedAt(slot int) time.Time { return g.owners[slot].dialedAt }

// CloseIfFailed closes the vote link of the owner at slot if it is unusable or stalled. isCongested means that other
// owners answer, but late. A full queue then explains the stall, and a handshake would add to it, so the link gets LinkTimeout to resume.
func (g *Group) CloseIfFailed(slot int, isCongested bool) {
	link := g.owners[slot].voteLink
	g.pool.CloseIfUnusable(link)
	if (isCongested || link.IsHostCongested()) && link.IsOpen() && link.openCount > 0 && link.keptUntil.IsZero() {
		link.keptUntil = g.pool.clock.Now().Add(LinkTimeout)
	}
	g.pool.CloseIfStalled(link)
}

// OpenVoteLink returns the link to the owner at slot, and opens one if there is none. It returns
// nil if admitRedial refuses the dial, if the owner lags by MaxLag requests or, unless isNeeded is set, has failed recently, is silent or IsSkipped.
// All requests on a silent link would reach the owner together, at the end of its pause or partition.
func (g *Group) OpenVoteLink(slot int, isNeeded bool) *Link {
	if !isNeeded && g.IsSkipped(slot) {
		if g.IsSiteSilent(slot) {
			g.owners[slot].site.skippedAt = g.pool.clock.Now()
		}
		return nil
	}
	link := g.openOwnerLink(slot, &g.owners[slot].voteLink, clientwire.VoteProtocol, isNeeded)
	if link != nil && (link.openCount >= g.AttemptCount+MaxLag || !isNeeded && link.isSilent(g.pool.clock)) {
		return nil
	}
	return link
}

// OpenVerifyLink returns the link on which the owner at slot coordinates, or nil if that owner has failed recently.
func (g *Group) OpenVerifyLink(slot int) *Link {
	return g.openOwnerLink(slot, &g.owners[slot].verifyLink, clientwire.VerifyProtocol, false)
}

func (g *Group) openOwnerLink(slot int, link **Link, protocol string, isNeeded bool) *Link {
	g.pool.CloseIfUnusable(*link)
	if (*link).IsOpen() {
		return *link
	}
	o, id := &g.owners[slot], g.Layout.Owner(g.ID, slot)
	node := g.pool.directory.GetNode(id)
	endpoint := node.Endpoint
	o.site = g.pool.getOrAddSite(node.Site)
	hasMoved := *link != nil && (*link).Endpoint != endpoint
	if endpoint == "" || !isNeeded && !hasMoved && !g.pool.clock.IsDue(o.redialAt) {
		return nil
	}
	address := Address{endpoint, protocol}
	if seed := g.pool.endpointLinks[address]; seed != nil && protocol == clientwire.VoteProtocol && (!seed.isConnected || seed.Node == id) {
		if g.pool.CloseIfUnusable(seed); !seed.isClosed { // A lookup has already dialed this owner.
			delete(g.pool.endpointLinks, address)
			*link, seed.Node, seed.owner = seed, id, o
			return seed
		}
	}
	isRedial := o.hasTimedOut && !hasMoved
	if isRedial {
		if !g.pool.admitRedial(isNeeded) {
			return nil
		}
		g.pool.budget.redialCount++
	}
	*link, o.dialedAt = g.pool.newLink(address), g.pool.clock.Now()
	(*link).Node, (*link).owner, (*link).isRedial = id, o, isRedial
	(*link).IsSpare = protocol == clientwire.VoteProtocol && g.isSpare(slot)
	g.pool.environment.Open(*link)
	return *link
}

// Connect opens the links that a call would use, and returns them.
func (g *Group) Connect(isCoordinated bool) (links []*Link) {
	for slot := range g.owners {
		var link *Link
		if !isCoordinated {
			link = g.OpenVoteLink(slot, false)
		} else if slot == g.coordinatorSlot {
			link = g.OpenVerifyLink(slot)
		}
		if link != nil {
			links = append(links, link)
		}
	}
	return links
}
