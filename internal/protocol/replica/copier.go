package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// source is the progress of a copy from one peer's log. Recovery and
// anti-entropy use the same copy: scan the peer's summaries from the cursor,
// compare fingerprints, and fetch the records that differ. Its cost follows
// what is missing, and its fixed target lets it end under continuous writes.
//
// The copies from several peers fetch disjoint keys at the same time, so each
// record crosses the network once. See journal/decisions/growing-history.md.
type source struct {
	isCopying bool
	startTime time.Time
	// scanned is the position up to which the peer's log is joined. It is saved as the
	// cursor only on reaching target. Pruning may have moved a record from before scanned
	// to a position ahead of it, and a rollback of the peer would move that record back.
	scanned, target wire.Cursor
	// unchecked are the summaries between scanned and next that have been
	// neither matched nor requested, in log order.
	unchecked []storage.Summary
	next      wire.Cursor
	// isBlocked means that unchecked waits for another copy's fetch of its first key.
	isBlocked bool
	// isComparing means that the last scan's reply is being compared off the loop.
	isComparing bool
	// spare is the buffer of the last comparison.
	spare []storage.Summary

	// The next scan runs while the previous one's records are fetched.
	scan    copyRequest
	fetches [maxOpenFetches]copyRequest
	window  copyWindow
	// covered has the exports that every reply has listed. A reverted peer may have answered some.
	covered  exportSet
	hasReply bool
}

// updateScanned moves scanned to the first record that may not be joined yet.
func (s *source) updateScanned() {
	s.scanned = s.next
	if len(s.unchecked) > 0 {
		s.scanned.Position = s.unchecked[0].Position
	}
	for _, request := range s.fetches {
		if fetch, isOpen := request.message.(*wire.Fetch); isOpen {
			s.scanned.Position = min(s.scanned.Position, fetch.Positions[0])
		}
	}
}

func (s *source) hasOpenFetch() bool {
	return slices.ContainsFunc(s.fetches[:], func(fetch copyRequest) bool { return fetch.message != nil })
}

// copyRequest is a request to a source. It is open while message is not nil.
type copyRequest struct {
	message          wire.Message
	id               wire.RequestID
	sentAt, resendAt time.Time
	// keys are those of a fetch, which other copies do not request meanwhile.
	keys map[keyHash]struct{}
	// isJoining means that a fetch has its reply, and waits for this node's disk.
	isJoining bool
}

func hasReached(cursor, end wire.Cursor) bool {
	return cursor.Boot == end.Boot && cursor.Position >= end.Position
}

// copier joins the peers' logs into this owner's.
type copier struct {
	host    *host.Host
	cursors *cursorState
	records *RecordStore
	joiner  *joiner

	sources        [topology.MaxReplicas]source
	skippedOrphans skippedOrphans
	coverage       coverage
	refill         refill
	repair         repairer
}

// startCopy starts, at startTime, to join a peer's log up to target.
func (c *copier) startCopy(slot int, target wire.Cursor, startTime time.Time) {
	s := &c.sources[slot]
	switch {
	case c.cursors.hasCopied(slot, target):
	case s.target.Boot == target.Boot:
		// The peer has not restarted, so an interrupted copy can continue.
		s.isCopying, s.startTime, s.target.Position = true, startTime, max(s.target.Position, target.Position)
	default:
		cursor := c.cursors.copied[slot]
		*s = source{isCopying: true, scanned: cursor, next: cursor, target: target, startTime: startTime}
	}
}

// driveCopies keeps the unsynced writes small if hasEarlyVotes, because each such vote waits for them.
func (c *copier) driveCopies(hasEarlyVotes bool) {
	h := c.host
	c.rewindForOrphans()
	if hasEarlyVotes && h.GetUnsyncedSize() > maxEarlyUnsyncedBytes {
		return
	}
	for slot := range h.Layout.Replicas {
		if s := &c.sources[slot]; s.isCopying && h.IsDue(s.startTime) && !h.IsBacklogged() && !c.refill.isPostponed(slot) {
			for index := range s.fetches {
				if index == 0 || !h.Active {
					c.advanceFetch(slot, s, &s.fetches[index])
				}
			}
			c.advanceScan(slot, s)
		}
	}
}

func (c *copier) advanceFetch(slot int, s *source, request *copyRequest) {
	if request.message != nil || s.isBlocked && c.isFetching(s.unchecked[0].Key) {
		return
	}
	s.updateScanned()
	differing := c.takeDifferingSummaries(s)
	s.isBlocked = len(differing) == 0 && len(s.unchecked) > 0
	if len(differing) == 0 {
		return
	}
	fetch := &wire.Fetch{ID: c.host.NewRequestID(), Boot: s.target.Boot, Positions: make([]storage.Position, len(differing))}
	*request = copyRequest{message: fetch, id: fetch.ID, sentAt: c.host.Now, keys: make(map[keyHash]struct{}, len(differing))}
	for index, summary := range differing {
		fetch.Positions[index], request.keys[hashKey(summary.Key)] = summary.Position, struct{}{}
	}
	c.sendCopyRequest(slot, request)
}

// advanceScan requests more summaries, or ends the copy once all are joined.
func (c *copier) advanceScan(slot int, s *source) {
	switch {
	case s.scan.message != nil || s.isComparing || len(s.unchecked) >= s.window.getScanCount():
	case s.next.Boot != s.target.Boot || s.next.Position < s.target.Position:
		scan := &wire.Scan{ID: c.host.NewRequestID(), From: s.next, To: s.target, Limit: uint32(s.window.getScanCount())}
		scan.Reader, scan.Covered = uint8(c.host.Slot), c.listCovered()
		c.refill.skipRefilledPart(slot, scan)
		s.scan = copyRequest{message: scan, id: scan.ID, sentAt: c.host.Now}
		c.sendCopyRequest(slot, &s.scan)
	case !s.hasOpenFetch() && len(s.unchecked) == 0:
		s.isCopying, s.scanned, s.unchecked = false, s.next, nil
		c.cursors.copied[slot], c.cursors.isUnsaved = s.scanned, true
		c.addCovered(s.covered...)
		s.covered, s.hasReply = nil, false
	}
}

func (c *copier) sendCopyRequest(slot int, request *copyRequest) {
	h := c.host
	request.resendAt = h.Now.Add(c.sources[slot].window.getResendInterval())
	h.Send(h.GetOwner(h.Group, slot), request.message)
}

func (c *copier) expireCopies() {
	for slot := range c.host.Layout.Replicas {
		s := &c.sources[slot]
		for _, request := range [1 + maxOpenFetches]*copyRequest{&s.scan, &s.fetches[0], &s.fetches[1]} {
			switch {
			case request.message == nil:
			case c.host.IsDue(request.sentAt.Add(copyTimeout)):
				*s = source{scanned: s.scanned, next: s.scanned, target: s.target}
			case c.host.IsDue(request.resendAt) && !request.isJoining:
				request.keys = nil // a slow peer must not block the other copies
				c.sendCopyRequest(slot, request)
			}
		}
	}
}

// acceptReply closes request and returns true if header answers it.
func (s *source) acceptReply(request *copyRequest, header *wire.CopyHeader, now time.Time) bool {
	if request.message == nil || header.ID != request.id {
		return false
	}
	request.message, request.keys = nil, nil
	s.window.observeReply(now.Sub(request.sentAt))
	s.target.Position = max(s.target.Position, header.RelocationEnd)
	if !s.hasReply {
		s.covered, s.hasReply = slices.Clone(header.Covered), true
	}
	s.covered = s.covered.intersect(header.Covered)
	return true
}

// handleFetchReply leaves the fetch open until its records are joined, for which some may have to wait for the disk.
func (c *copier) handleFetchReply(slot int, m *wire.FetchReply) {
	s, header := &c.sources[slot], m.CopyHeader
	index := slices.IndexFunc(s.fetches[:], func(fetch copyRequest) bool { return fetch.message != nil && fetch.id == m.ID })
	if index < 0 || s.fetches[index].isJoining || c.hasUncheckedRecords(m) {
		return
	}
	s.fetches[index].isJoining = true
	openCount := 1
	finishJoin := func() {
		if openCount--; openCount == 0 {
			s.acceptReply(&s.fetches[index], &header, c.host.Now)
		}
	}
	var copied record.Stored
	for position, stored := range m.Records {
		following := &m.Records[min(position+2, len(m.Records)-1)]
		c.host.Store.Prefetch(following.Key)
		prefetch.Slice(following.Value)
		c.host.Decode(stored.Key, stored.Value, &copied)
		if c.host.Err() == nil && !c.skipOrphan(slot, stored.Key) {
			if own := c.records.FindCachedStored(stored.Key); own != nil {
				c.joiner.joinCopiedRecord(stored.Key, own, &copied)
			} else {
				openCount++
				c.joiner.joinLater(stored, (*joiner).joinCopiedRecord, finishJoin)
			}
		}
	}
	finishJoin()
}

// isBehind implements Replica.IsCopyBehind.
func (c *copier) isBehind() bool {
	for slot := range c.host.Layout.Replicas {
		if s := &c.sources[slot]; s.isCopying && c.host.IsDue(s.startTime.Add(maxCopyDuration)) {
			return true
		}
	}
	return false
}
