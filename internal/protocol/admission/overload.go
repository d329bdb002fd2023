package admission

import "time"

// A verifier that is short of CPU time first declines optional requests, then signals congestion, and
// then holds requests. A light client is exempt from all three. journal/overload.md has each rule's gain.
const (
	// Optional requests are declined for busyRetention after the event loop was busy for busyPercent of a
	// utilizationInterval. A lower value raises p99, because a verdict then waits for the slowest of three owners.
	busyPercent                        = 70
	utilizationInterval, busyRetention = 100 * time.Millisecond, 250 * time.Millisecond
	// They are also declined after maxOptionalBacklog, which shows a burst, and busy worker threads.
	maxOptionalBacklog = 10 * time.Millisecond
	// targetWait is short, so that a caller with a short timeout still gets verdicts.
	targetWait = 50 * time.Millisecond
	// After maxWait a request is held. The hold arrives before a Go client abandons its coordinator.
	maxWait = 325 * time.Millisecond
	// MaxUnheldBacklog is the length up to which a backlog may merely wait for a slow commit.
	MaxUnheldBacklog = 256
)

// utilization measures the event loop in intervals.
type utilization struct {
	startTime, busyUntil time.Time
	idleTime             time.Duration
}

// RecordIdleTime reports that the event loop has waited for idleTime, until now. It runs once per pass.
func (p *Policy) RecordIdleTime(now time.Time, idleTime time.Duration) {
	u := &p.utilization
	u.idleTime += idleTime
	if elapsed := now.Sub(u.startTime); elapsed >= utilizationInterval {
		if u.idleTime < elapsed/100*(100-busyPercent) && !u.startTime.IsZero() {
			u.busyUntil = now.Add(busyRetention)
		}
		u.startTime, u.idleTime = now, 0
	}
}

// Backlog describes the requests that wait for their signature checks.
type Backlog struct {
	// Duration is for how long the workers have been behind without interruption.
	Duration time.Duration
	// The requests are in QueueCount queues, which are served in round robin.
	Length, QueueCount int
}

// isLight reports whether the identity, with addedCount more, has fewer undecided certificates than the mean
// queue has. It then did not cause the backlog. Among thousands of equal clients, none is light.
func (a *Account) isLight(addedCount int, backlog Backlog) bool {
	return a.GetHeld(Certificates)+addedCount < backlog.Length/max(backlog.QueueCount, 1)
}

// AdmitOptional reports whether the verifier has the CPU time for a request that a majority can answer without it.
func (a *Account) AdmitOptional(now time.Time, backlog Backlog) (isAdmitted bool) {
	return backlog.Duration < maxOptionalBacklog && !now.Before(a.policy.utilization.busyUntil) || a.isLight(1, backlog)
}

// Action is what happens to a request at the end of its wait in the backlog.
type Action uint8

// The actions.
const (
	Serve Action = iota
	// ServeWithSignal also tells the client to send less.
	ServeWithSignal
	// HoldForKey answers with a hold that says nothing about the client's other requests.
	HoldForKey
	// HoldForClient answers with a hold, and slows the client.
	HoldForClient
)

// ChooseAction decides about a request of the identity. isRepeat means that its key had an
// open request when it arrived. A backlog of a single queue delays nobody else.
func (a *Account) ChooseAction(wait time.Duration, isRepeat bool, backlog Backlog) Action {
	if backlog.QueueCount < 2 || wait <= targetWait {
		return Serve
	}
	switch isLight, isExpired := a.isLight(0, backlog), backlog.Length > MaxUnheldBacklog && wait >= maxWait; {
	case isExpired && !isLight:
		return HoldForClient
	case isExpired && isRepeat:
		return HoldForKey
	case backlog.Duration > targetWait && !isLight:
		return ServeWithSignal
	}
	return Serve
}
