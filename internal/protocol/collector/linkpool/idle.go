package linkpool

import "github.com/wilhaven/qcmesh/internal/protocol/collector/timing"

// idleCloser closes the link of calls with an Endpoint, which is a second one to its verifier, after IdleTimeout without a request.
type idleCloser struct {
	pool  *Pool
	link  *Link
	timer timing.Timer
}

func (p *Pool) closeWhenIdle(link *Link) {
	closer := &idleCloser{pool: p, link: link}
	closer.timer.Handler = closer
	p.clock.SetTimer(&closer.timer, p.clock.Now().Add(IdleTimeout))
}

// HandleTimeout implements timing.Handler.
func (c *idleCloser) HandleTimeout() {
	switch clock, closeAt := c.pool.clock, c.link.activeAt.Add(IdleTimeout); {
	case c.link.isClosed:
	case c.link.openCount > 0:
		clock.SetTimer(&c.timer, clock.Now().Add(IdleTimeout))
	case !clock.IsDue(closeAt):
		clock.SetTimer(&c.timer, closeAt)
	default:
		c.pool.closeLink(c.link, errUnneeded)
	}
}
