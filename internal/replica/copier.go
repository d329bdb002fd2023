package replica

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/record"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/wire"
)

const (
	// antiEntropyDelay lets merges in flight arrive before records are compared.
	antiEntropyDelay   = 100 * time.Millisecond
	copyResendInterval = 250 * time.Millisecond
	copyTimeout        = 3 * time.Second
	maxFetchCount      = 1024
)

// source is the progress of a copy from one peer's log. Recovery and
// anti-entropy use the same copy: scan the peer's summaries from the cursor,
// compare fingerprints, and fetch the records that differ. Its cost follows
// what is missing, and its fixed target lets it end under continuous writes.
type source struct {
	isCopying bool
	// scanned becomes the stored cursor only on reaching target. Before that it
	// may have passed a record whose replacement lies ahead, which the peer
	// could lose by a rollback.
	scanned, target wire.Cursor
	// unchecked are the summaries between scanned and next.
	unchecked []storage.Summary
	next      wire.Cursor

	request   wire.Message
	requestID wire.RequestID
	sentAt    time.Time
	// nextSend is the time of the next resend, or of the first request.
	nextSend time.Time
}

func (r *Replica) hasCopied(slot int, end wire.Cursor) bool {
	cursor := r.state.Cursors[slot]
	return cursor.Boot == end.Boot && cursor.Position >= end.Position
}

// startCopy starts, at startTime, to join a peer's log up to target.
func (r *Replica) startCopy(slot int, target wire.Cursor, startTime time.Time) {
	s := &r.sources[slot]
	switch {
	case r.hasCopied(slot, target):
	case s.target.Boot == target.Boot:
		// The peer has not restarted, so an interrupted copy can continue.
		s.isCopying, s.nextSend, s.target.Position = true, startTime, max(s.target.Position, target.Position)
	default:
		cursor := r.state.Cursors[slot]
		*s = source{isCopying: true, scanned: cursor, next: cursor, target: target, nextSend: startTime}
	}
}

func (r *Replica) driveCopies() {
	h := r.host
	for slot := range h.Layout.Replicas {
		if s := &r.sources[slot]; s.isCopying && s.request == nil && h.IsDue(s.nextSend) && !h.IsBacklogged() {
			r.advanceCopy(slot, s)
		}
	}
}

func (r *Replica) advanceCopy(slot int, s *source) {
	if len(s.unchecked) > 0 && r.isFetching() {
		return // that fetch probably brings the same records
	}
	s.requestID = r.host.NewRequestID()
	if positions := r.findDifferingRecords(s); len(positions) > 0 {
		r.sendCopyRequest(slot, &wire.Fetch{ID: s.requestID, Boot: s.target.Boot, Positions: positions})
		return
	}
	s.scanned, s.unchecked = s.next, nil
	if s.scanned.Boot != s.target.Boot || s.scanned.Position < s.target.Position {
		r.sendCopyRequest(slot, &wire.Scan{ID: s.requestID, From: s.scanned, To: s.target})
		return
	}
	s.isCopying = false
	r.state.Cursors[slot], r.hasUnsavedState = s.scanned, true
}

func (r *Replica) isFetching() bool {
	for slot := range r.host.Layout.Replicas {
		s := &r.sources[slot]
		if _, ok := s.request.(*wire.Fetch); ok && !r.host.IsDue(s.sentAt.Add(copyResendInterval)) {
			return true
		}
	}
	return false
}

// findDifferingRecords consumes s.unchecked until it has a full fetch.
func (r *Replica) findDifferingRecords(s *source) []storage.Position {
	var positions []storage.Position
	for ; len(s.unchecked) > 0 && len(positions) < maxFetchCount; s.unchecked = s.unchecked[1:] {
		summary := &s.unchecked[0]
		if epoch := r.host.FindEpoch(summary.Key); epoch != nil && epoch.IsPruned(summary.Key.Round) {
			continue
		}
		fingerprint, found, err := r.host.Store.GetFingerprint(summary.Key)
		if err != nil {
			r.host.Fail(fmt.Errorf("read fingerprint of key %+v: %w", summary.Key, err))
		}
		if !found || fingerprint != summary.Fingerprint {
			positions = append(positions, summary.Position)
		}
	}
	return positions
}

func (r *Replica) sendCopyRequest(slot int, request wire.Message) {
	h, s := r.host, &r.sources[slot]
	if s.request == nil {
		s.request, s.sentAt = request, h.Now
	}
	s.nextSend = h.Now.Add(copyResendInterval)
	h.Send(h.GetOwner(h.Group, slot), request)
}

func (r *Replica) expireCopies() {
	for slot := range r.host.Layout.Replicas {
		switch s := &r.sources[slot]; {
		case s.request == nil:
		case r.host.IsDue(s.sentAt.Add(copyTimeout)):
			*s = source{scanned: s.scanned, next: s.scanned, target: s.target}
		case r.host.IsDue(s.nextSend):
			r.sendCopyRequest(slot, s.request)
		}
	}
}

// acceptCopyReply returns the source that waits for a reply with header, or nil.
func (r *Replica) acceptCopyReply(slot int, header *wire.CopyHeader) *source {
	s := &r.sources[slot]
	if s.request == nil || header.ID != s.requestID {
		return nil
	}
	s.request, s.nextSend = nil, r.host.Now
	s.target.Position = max(s.target.Position, header.RelocationEnd)
	return s
}

func (r *Replica) handleScanReply(slot int, m *wire.ScanReply) {
	if s := r.acceptCopyReply(slot, &m.CopyHeader); s != nil {
		s.unchecked, s.next = m.Summaries, wire.Cursor{Boot: s.target.Boot, Position: m.Next}
	}
}

func (r *Replica) handleFetchReply(slot int, m *wire.FetchReply) {
	if r.acceptCopyReply(slot, &m.CopyHeader) == nil {
		return
	}
	var copied record.Record
	for _, stored := range m.Records {
		if r.host.Decode(stored.Key, stored.Value, &copied); r.host.Err() == nil {
			r.joinCopiedRecord(stored.Key, &copied)
		}
	}
}
