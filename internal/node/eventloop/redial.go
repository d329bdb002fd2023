package eventloop

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// outage is a period in which no dialed link to a peer has worked.
type outage struct {
	start, redialAt time.Time
	// loggedAt is zero until the outage is in the log.
	loggedAt time.Time
}

// redialSchedule paces and logs the dials to unreachable peers. The loop owns it.
type redialSchedule struct {
	logger  *slog.Logger
	outages map[topology.NodeID]*outage
}

func newRedialSchedule(logger *slog.Logger) redialSchedule {
	return redialSchedule{logger: logger, outages: make(map[topology.NodeID]*outage)}
}

func (s redialSchedule) isDialDue(node topology.NodeID, now time.Time) bool {
	current := s.outages[node]
	return current == nil || !now.Before(current.redialAt)
}

// recordFailure schedules the next dial after a dial failed or a dialed link closed.
func (s redialSchedule) recordFailure(node topology.NodeID, now time.Time, err error) {
	current := s.outages[node]
	if current == nil {
		current = &outage{start: now}
		s.outages[node] = current
	}
	duration := now.Sub(current.start)
	delay := min(max(duration/outageFraction, minRedialDelay), maxRedialDelay)
	current.redialAt = now.Add(delay + rand.N(delay/2))
	if duration >= reportDelay && now.Sub(current.loggedAt) >= outageRepeatInterval {
		current.loggedAt = now
		s.logger.Warn("cannot connect to a peer", "peer", node.String(), "since", current.start, "error", err)
	}
}

// allowDial ends the current delay, because node has connected to this one or may have moved.
func (s redialSchedule) allowDial(node topology.NodeID) {
	if current := s.outages[node]; current != nil {
		current.redialAt = time.Time{}
	}
}

// recordSuccess ends the outage of node, if it has one.
func (s redialSchedule) recordSuccess(node topology.NodeID) {
	if current := s.outages[node]; current != nil && !current.loggedAt.IsZero() {
		s.logger.Info("connected to a peer again", "peer", node.String(), "since", current.start)
	}
	delete(s.outages, node)
}

// A link is closed, and so dialed again, when maxStalledChecks consecutive checks, stallCheckInterval or more apart,
// find it stalled. Otherwise it would outlast a partition in exponential backoff, or a peer's move to another IP address.
const (
	stallCheckInterval = 500 * time.Millisecond
	maxStalledChecks   = 4
)

// stallDetector decides when a link is closed.
type stallDetector struct {
	checkedAt    time.Time
	stalledCount int
}

func (d *stallDetector) recordMessage(now time.Time) { *d = stallDetector{checkedAt: now} }

func (d *stallDetector) isStalled(now time.Time, conn interface{ IsStalled() bool }) bool {
	if now.Sub(d.checkedAt) >= stallCheckInterval {
		d.checkedAt = now
		if d.stalledCount++; !conn.IsStalled() {
			d.stalledCount = 0
		}
	}
	return d.stalledCount >= maxStalledChecks
}
