package flow

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

const (
	// MinStalledGroups is the number of groups that must stall, without a quick verdict in between, before the window applies.
	MinStalledGroups = 4
	// quickVerdictTime is the duration of an attempt that has waited for no retransmission timeout.
	quickVerdictTime = 250 * time.Millisecond
	// maxPathWindow is the size from which the window ends, once no call waits for it.
	maxPathWindow = 32
)

// PathWindow limits the attempts at all groups together while the client's own network path loses packets. A client of
// many groups has at most one attempt at each, so neither a Flow nor TCP would send less. See journal/decisions/handshake-budget.md.
type PathWindow struct {
	clock *timing.Clock
	timer timing.Timer
	// size is zero while the window does not apply.
	size      float64
	openCount int
	backlog   backlog
	// stalledGroups have had a stalled attempt that began after quickVerdictAt.
	stalledGroups  []topology.GroupID
	quickVerdictAt time.Time
	// isLate is that of the latest RecordVerdict.
	isLate bool
}

// NewPathWindow returns a window that does not apply yet.
func NewPathWindow(clock *timing.Clock) *PathWindow {
	w := &PathWindow{clock: clock}
	w.timer.Handler = w
	return w
}

// IsFull reports whether a new attempt must wait.
func (w *PathWindow) IsFull() bool { return w.size > 0 && w.openCount >= int(w.size) }

// AddToBacklog makes call wait for room.
func (w *PathWindow) AddToBacklog(call Waiter) {
	w.backlog.add(call, w.clock.Now().Add(maxOrderedWait))
}

// StartAttempt takes room in the window.
func (w *PathWindow) StartAttempt() { w.openCount++ }

// EndAttempt returns the room that StartAttempt took.
func (w *PathWindow) EndAttempt() {
	w.openCount--
	w.scheduleTimer()
}

// HasQuickVerdictSince reports whether the path has worked after startedAt, so that the stall of an attempt from then concerns only its group.
func (w *PathWindow) HasQuickVerdictSince(startedAt time.Time) bool {
	return w.quickVerdictAt.After(startedAt)
}

// RecordStall follows an attempt at group that lost packets keep from a majority. Unreachable groups can fill the window with such
// attempts, so without a late verdict it shrinks only after the stalls of more than two windows.
func (w *PathWindow) RecordStall(group topology.GroupID) {
	if !slices.Contains(w.stalledGroups, group) {
		w.stalledGroups = append(w.stalledGroups, group)
	}
	if w.size > 0 && w.isLate || len(w.stalledGroups) >= MinStalledGroups+2*int(w.size) {
		w.size = max(w.size/2, 1)
	}
}

// RecordVerdict follows an attempt that began at startedAt. The window doubles per round trip unless
// isLate says that the deciding vote has met a queue, and then it grows by one.
func (w *PathWindow) RecordVerdict(startedAt time.Time, isLate bool) {
	if !w.clock.IsDue(startedAt.Add(quickVerdictTime)) {
		w.quickVerdictAt, w.stalledGroups = w.clock.Now(), w.stalledGroups[:0]
	}
	switch w.isLate = isLate; {
	case w.size == 0:
		return
	case w.size >= maxPathWindow && w.backlog.getLength() == 0:
		w.size = 0
	case isLate:
		w.size += 1 / w.size
	default:
		w.size++
	}
	w.scheduleTimer()
}

// RecordQuickHandshake counts as a quick verdict. It shows a free path where only the old connections stall, as behind a restarted firewall.
func (w *PathWindow) RecordQuickHandshake() { w.RecordVerdict(w.clock.Now(), false) }

// scheduleTimer resumes the backlog in a later event, as a Flow does.
func (w *PathWindow) scheduleTimer() {
	if w.backlog.getLength() > 0 && !w.IsFull() {
		w.clock.SetTimer(&w.timer, w.clock.Now())
	}
}

// HandleTimeout implements timing.Handler.
func (w *PathWindow) HandleTimeout() {
	for w.backlog.trimFinished(); w.backlog.getLength() > 0 && !w.IsFull(); w.backlog.trimFinished() {
		w.backlog.remove(w.backlog.findNext(w.clock.Now())).Resume()
	}
}
