package linkpool

import (
	"errors"
	"time"
)

// A queue near the client stalls all of its links together. If each were replaced, and each handshake that times out were
// repeated, the handshakes alone would keep that queue full. So both are limited until replies show that the path is free.
// The limits leave a client of one group unaffected. See journal/decisions/handshake-budget.md.
const (
	// MaxHandshakeTokens is the size of the token bucket, and HandshakeTokenInterval the time in which it gains one token.
	MaxHandshakeTokens, HandshakeTokenInterval = 12, time.Second
	// MaxFreeRedials is the number of dials after a timeout that may be in progress without a token.
	MaxFreeRedials = 12
	// A handshake within quickHandshakeTime has met neither a queue nor a loss. It earns more than the
	// two tokens that a replacement can cost, so the rate grows exponentially on a free path.
	quickHandshakeTime, quickHandshakeTokens = 150 * time.Millisecond, 3
	// timelyVoteTokens keeps the packets of handshakes below those of the calls.
	timelyVoteTokens = 1.0 / 8
)

// handshakeBudget limits the handshakes that timeouts cause. Its zero value is full.
type handshakeBudget struct {
	// usedTokens is the number of tokens that the bucket lacked at updatedAt.
	usedTokens float64
	updatedAt  time.Time
	// redialCount is the number of links with isRedial.
	redialCount int
}

func (b *handshakeBudget) addTokens(count float64) { b.usedTokens = max(b.usedTokens-count, 0) }

// takeToken reports whether it has taken a token, which it does only if reservedCount others remain.
func (b *handshakeBudget) takeToken(now time.Time, reservedCount float64) bool {
	b.addTokens(max(float64(now.Sub(b.updatedAt)), 0) / float64(HandshakeTokenInterval))
	b.updatedAt = now
	if b.usedTokens+1+reservedCount > MaxHandshakeTokens {
		return false
	}
	b.usedTokens++
	return true
}

// admitReplacement reports whether link, which is stalled or unresponsive, may be closed now. Otherwise TCP keeps retransmitting on it.
func (p *Pool) admitReplacement(link *Link) bool {
	return link.owner == nil || !link.isConnected && p.budget.redialCount <= MaxFreeRedials || p.budget.takeToken(p.clock.Now(), 0)
}

// admitRedial reports whether an owner whose last link has timed out may be dialed now. Half of each
// limit is reserved for the dials with isNeeded, so that dead owners beside a majority cannot use it up.
func (p *Pool) admitRedial(isNeeded bool) bool {
	if isNeeded {
		return p.budget.redialCount < MaxFreeRedials || p.budget.takeToken(p.clock.Now(), 0)
	}
	return p.budget.redialCount < MaxFreeRedials/2 || p.budget.takeToken(p.clock.Now(), MaxHandshakeTokens/2)
}

// HadQuickHandshake reports whether l has connected within quickHandshakeTime.
func (l *Link) HadQuickHandshake() bool {
	return l.isConnected && l.connectedAt.Sub(l.openedAt) < quickHandshakeTime
}

// endDial follows the handshake or the close of link.
func (p *Pool) endDial(link *Link) {
	if link.isRedial {
		link.isRedial = false
		p.budget.redialCount--
	}
	if !link.isClosed && link.HadQuickHandshake() {
		p.budget.addTokens(quickHandshakeTokens)
	}
}

// hasTimedOut reports whether link, which closes now because of cause, has lacked an answer. A prompt refusal or reset is one.
func (p *Pool) hasTimedOut(link *Link, cause error) bool {
	return errors.Is(cause, errStalled) || errors.Is(cause, errUnresponsive) || !link.isConnected && p.clock.IsDue(link.openedAt.Add(MinStallTime))
}
