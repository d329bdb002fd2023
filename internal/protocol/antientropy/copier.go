// Package antientropy copies records between the owners of a group, in a recovery and afterwards.
// A Copier asks, and the peer's Server answers.
//
// A cursor is a position in a peer's log: this node has joined everything that the peer held there.
// A copy advances it to a fixed target, so it ends under continuous writes:
//
//  1. If the target is far away, compare range fingerprints to select the spans of keys that
//     differ (comparison.go). One peer at a time serves a large difference (lease.go).
//  2. Scan the summaries of the peer's log, and drop those that match a stored record (scan.go).
//  3. Fetch the other records and join them (fetch.go). Concurrent copies fetch disjoint keys.
//
// journal/range-comparison.md and journal/growing-history.md have the measurements.
package antientropy

import (
	"cmp"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Owner is the replica into which a Copier copies.
type Owner interface {
	// IsComplete reports whether the recovery has ended. Copies then put latency before throughput.
	IsComplete() bool
	// GetCursor returns the last cursor saved for slot, or the zero value.
	GetCursor(slot int) wire.Cursor
	// SaveCursor must not make cursor durable before the records joined so far.
	SaveCursor(slot int, cursor wire.Cursor)
	// JoinCopiedRecord joins copied into stored, the current record at key, and writes the result.
	JoinCopiedRecord(key storage.Key, stored, copied *record.Record)
}

// Copier runs the copies from a node's peers.
type Copier struct {
	host    *host.Host
	owner   Owner
	limits  Limits
	sources []source
	lease   lease
	// fetchedKeys are the keys of all open fetches. No copy requests them meanwhile.
	fetchedKeys map[keyHash]struct{}
	// stored and copied are reused, so that a join allocates nothing.
	stored, copied record.Record
}

// NewCopier returns an idle Copier. The zero value of limits selects the defaults.
func NewCopier(h *host.Host, owner Owner, limits Limits) *Copier {
	c := &Copier{host: h, owner: owner, limits: cmp.Or(limits, defaultLimits), fetchedKeys: make(map[keyHash]struct{})}
	for slot := range h.GetLayout().Replicas {
		c.sources = append(c.sources, source{slot: slot})
	}
	return c
}

// HasCopied reports whether the log of the peer at slot is joined up to end.
func (c *Copier) HasCopied(slot int, end wire.Cursor) bool {
	cursor := c.owner.GetCursor(slot)
	return cursor.Boot == end.Boot && cursor.Position >= end.Position
}

// IsCopying is true from StartCopy until the copy ends, times out or is canceled.
func (c *Copier) IsCopying(slot int) bool { return c.sources[slot].isCopying }

// IsBehind reports whether a copy has run for longer than maxCopyDuration.
// Records that the peer stored that long ago may then still be missing here.
func (c *Copier) IsBehind() bool {
	for slot := range c.sources {
		if s := &c.sources[slot]; s.isCopying && c.host.IsDue(s.startTime.Add(maxCopyDuration)) {
			return true
		}
	}
	return false
}

// StartCopy starts, at startTime, to join a peer's log up to target.
// An interrupted copy continues, unless the peer has restarted.
func (c *Copier) StartCopy(slot int, target wire.Cursor, startTime time.Time) {
	if c.HasCopied(slot, target) {
		return
	}
	s := &c.sources[slot]
	if s.target.Boot != target.Boot {
		c.CancelCopy(slot)
	}
	s.isCopying, s.startTime = true, startTime
	s.target = wire.Cursor{Boot: target.Boot, Position: max(s.target.Position, target.Position)}
}

// CancelCopy discards the progress of the copy from slot. Its records stay joined.
func (c *Copier) CancelCopy(slot int) {
	c.stopCopy(&c.sources[slot])
	c.sources[slot] = source{slot: slot}
}

func (c *Copier) stopCopy(s *source) {
	c.interruptPass(s)
	c.lease.release(s)
	s.isCopying = false
}

// Handle processes a reply from the peer at slot, and ignores any other message.
func (c *Copier) Handle(slot int, message wire.Message) {
	s := &c.sources[slot]
	if s.pass == nil {
		return
	}
	switch m := message.(type) {
	case *wire.SplitReply:
		c.handleSplitReply(s, m)
	case *wire.ScanReply:
		c.handleScanReply(s, m)
	case *wire.FetchReply:
		c.handleFetchReply(s, m)
	}
}

// Flush sends the requests that a batch of events has made possible.
func (c *Copier) Flush() {
	for slot := range c.sources {
		if s := &c.sources[slot]; s.isCopying && c.host.IsDue(s.startTime) && !c.host.IsBacklogged() {
			c.advanceCopy(s)
		}
	}
}

func (c *Copier) advanceCopy(s *source) {
	if s.pass == nil {
		s.pass = &pass{next: c.owner.GetCursor(s.slot), end: s.target}
	}
	p := s.pass
	if p.needsLease && !c.lease.isAvailableTo(s) {
		return
	}
	p.needsLease = false
	c.advanceFetches(s)
	switch {
	case p.query.isOpen() || p.isCheckingReply:
	case p.comparison != nil || p.selection == nil && p.getDistance() >= c.limits.MinComparedDistance:
		c.advanceComparison(s)
	case !p.isScanned():
		c.advanceScan(s)
	case len(p.fetches) == 0 && len(p.unchecked) == 0:
		c.finishPass(s)
	}
}

func (c *Copier) finishPass(s *source) {
	c.owner.SaveCursor(s.slot, s.pass.getFinalCursor())
	c.lease.release(s)
	s.pass = nil
	s.isCopying = !c.HasCopied(s.slot, s.target)
	c.Flush() // The target may have risen, or another copy may wait for the lease.
}

// Tick handles timeouts.
func (c *Copier) Tick() {
	for slot := range c.sources {
		if s := &c.sources[slot]; s.pass != nil {
			c.expireRequests(s)
		}
	}
	c.reviewLease()
}
