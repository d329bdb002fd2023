package routing

import "time"

const (
	// A site is down once this many of its connections fell silent and this many
	// answers came from other sites, without an answer from it.
	downSilentCount, downAnswerCount = 2, 4
	// suspicionTimeout lets a router try again a site to which it no longer sends.
	suspicionTimeout = 10 * time.Second
)

// site shares what a router learns about one connection with the others that
// would fail with it. A nil site stands for an unknown one, and is never suspect.
type site struct {
	// The counts start at the first silence since the site's last answer.
	silentCount, otherAnswerCount int
	suspectUntil                  time.Time
}

func (s *site) isSuspect(now time.Time) bool {
	return s != nil && s.silentCount > 0 && now.Before(s.suspectUntil)
}

func (s *site) isDown(now time.Time) bool {
	return s.isSuspect(now) && s.silentCount >= downSilentCount && s.otherAnswerCount >= downAnswerCount
}

func (s *site) recordSilence(now time.Time) {
	if s != nil {
		s.silentCount, s.suspectUntil = s.silentCount+1, now.Add(suspicionTimeout)
	}
}

// sites has a router's few sites.
type sites struct {
	byName map[string]*site
	all    []*site
}

func (s *sites) getSite(name string) *site {
	if s.byName[name] == nil && name != "" {
		s.byName[name] = new(site)
		s.all = append(s.all, s.byName[name])
	}
	return s.byName[name]
}

func (s *sites) recordAnswer(from *site) {
	for _, other := range s.all {
		if other == from {
			*other = site{}
		} else if other.silentCount > 0 {
			other.otherAnswerCount++
		}
	}
}
