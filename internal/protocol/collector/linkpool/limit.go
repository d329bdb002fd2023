package linkpool

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// getMaxLinks leaves ReservedDescriptors to the rest of the program.
func (p *Pool) getMaxLinks() int {
	return max(p.DescriptorLimit-ReservedDescriptors, p.DescriptorLimit/2)
}

// IsFull reports whether a dial must first close another link.
func (p *Pool) IsFull() bool { return p.DescriptorLimit > 0 && len(p.open) >= p.getMaxLinks() }

// hasRoomForSpareLink lets links that no call needs take at most three quarters of the descriptors.
func (p *Pool) hasRoomForSpareLink() bool {
	return p.clock.IsDue(p.exhaustedAt.Add(p.exhaustionPause)) && (p.DescriptorLimit == 0 || !p.IsFull() && len(p.open) < p.DescriptorLimit/4*3)
}

// releaseSpareLinks follows a dial that found no descriptor, because the rest of the program has more
// than ReservedDescriptors. Each group keeps the majority that answers fastest.
func (p *Pool) releaseSpareLinks() {
	if !p.clock.IsDue(p.exhaustedAt.Add(timing.AttemptTimeout)) {
		return
	}
	switch elapsed := p.clock.Now().Sub(p.exhaustedAt); {
	case elapsed > 2*maxExhaustionPause:
		p.exhaustionPause = minExhaustionPause
	case elapsed >= p.exhaustionPause:
		p.exhaustionPause = min(2*p.exhaustionPause, maxExhaustionPause)
	}
	p.exhaustedAt = p.clock.Now()
	for _, link := range slices.Clone(p.open) {
		if link.owner == nil && link.openCount == 0 {
			link.close(errUnneeded)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.groups)) {
		g := p.groups[id]
		for slot := range (g.GetOpenSlots() &^ g.ChooseRequiredOwners(0)).All() {
			if link := g.owners[slot].voteLink; link.isSpare() {
				link.close(errUnneeded)
			}
		}
	}
}

// evictLink closes a link, and reports whether there was one. It prefers an unresponsive link, and then
// one that no majority needs. It spares one that is about to be used or to answer.
func (p *Pool) evictLink() bool {
	var evicted *Link
	for _, link := range p.open {
		if link.IsUnresponsive(MinStallTime) && (link.IsUnresponsive(timing.AttemptTimeout) || p.Environment.IsStalled(link)) {
			evicted = link
			break
		}
		if link.openCount == 0 && link.activeAt.Before(p.clock.Now()) && link.isSpare() {
			evicted = link
		}
	}
	// With room for only a majority of each group, one owner that abstains would otherwise hold its group.
	if evicted == nil && p.countRequiredLinks() <= p.getMaxLinks() {
		evicted = p.findLeastRecentlyUsedLink()
	}
	evicted.close(errUnneeded)
	return evicted != nil
}

// findLeastRecentlyUsedLink returns nil if no link is idle.
func (p *Pool) findLeastRecentlyUsedLink() (oldest *Link) {
	for _, link := range p.open {
		if link.openCount == 0 && link.activeAt.Before(p.clock.Now()) && (oldest == nil || link.activeAt.Before(oldest.activeAt)) {
			oldest = link
		}
	}
	return oldest
}

func (p *Pool) countRequiredLinks() int {
	groupCount := max(len(p.Directory.ListGroups()), 1)
	if p.IsCoordinated {
		return groupCount
	}
	return groupCount * p.Directory.GetLayout().Majority()
}

// NewLimitError returns the error of a call for which no link could be opened.
func (p *Pool) NewLimitError() error {
	return fmt.Errorf("%w: RLIMIT_NOFILE (ulimit -n) is %d, expected at least %d",
		outcome.ErrDescriptorLimit, p.DescriptorLimit, max(p.countRequiredLinks(), len(p.open)+1)+ReservedDescriptors)
}

// CheckDescriptorLimit returns an error if DescriptorLimit is too low to reach every known group.
func (p *Pool) CheckDescriptorLimit() error {
	if p.DescriptorLimit > 0 && p.countRequiredLinks() > p.getMaxLinks() {
		return p.NewLimitError()
	}
	return nil
}
