package collector

// IsDraining reports whether closing now could keep a decided certificate from an
// owner that did not vote in time, typically because its handshake is still running.
// Such an owner would lack the key until anti-entropy, and might endorse a second digest
// meanwhile. That is safe, but refusals would list that digest as possibly accepted.
func (c *Collector) IsDraining() bool {
	if c.isDue(c.lastResultAt.Add(maxDrainTime)) {
		return false
	}
	for _, g := range c.groups {
		for slot := range g.owners {
			if link := g.owners[slot].voteLink; link != nil && !link.isClosed && link.openCount > 0 {
				return true
			}
		}
	}
	return false
}
