package eventloop

import "time"

// A proxy that stops forwarding keeps a connection healthy for TCP, and many messages have no
// reply. So a node sends an empty frame on a dialed link that is in use but has been silent for
// pingInterval, and the other end returns it. A link that stays silent for pingTimeout is closed.
// On a slow link the ping may only be queued, so the timeout doubles with each recent closure.
const (
	pingInterval      = 5 * time.Second
	pingTimeout       = 5 * time.Second
	maxPingTimeout    = 16 * pingTimeout
	pingBackoffExpiry = 10 * time.Minute
)

// pingState belongs to one dialed link.
type pingState struct {
	// receivedAt is zero until the link is established, and sentAt unless a ping is unanswered.
	receivedAt, sentAt time.Time
}

// pingBackoff outlives the links to one node.
type pingBackoff struct {
	timeout time.Duration
	expiry  time.Time
}

// pollPing runs before each message on the link.
func (s *pingState) pollPing(now time.Time, backoff *pingBackoff) (needsPing, hasTimedOut bool) {
	if s.sentAt.IsZero() {
		if needsPing = !s.receivedAt.IsZero() && now.Sub(s.receivedAt) >= pingInterval; needsPing {
			s.sentAt = now
		}
		return needsPing, false
	}
	if now.After(backoff.expiry) {
		backoff.timeout = pingTimeout
	}
	if hasTimedOut = now.Sub(s.sentAt) >= backoff.timeout; hasTimedOut {
		*s, *backoff = pingState{}, pingBackoff{min(2*backoff.timeout, maxPingTimeout), now.Add(pingBackoffExpiry)}
	}
	return false, hasTimedOut
}

// checkSilence pings or closes a dialed link that has been silent.
func (k *link) checkSilence() {
	switch needsPing, hasTimedOut := k.ping.pollPing(k.network.loop.verifier.Now, k.pingBackoff); {
	case needsPing:
		k.sendFrame(nil)
	case hasTimedOut:
		k.conn.Close()
	}
}
