package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestSharedReplyAnswersOnlyTheMergesThatArrived(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.confineRecords(s.nodes[2])
		isLost := func(round uint64) bool { return round%2 == 1 }
		s.dropPackets(hasType[*wire.Merge], func(p *packet) bool { return isLost(p.message.(*wire.Merge).Key.Round) })
		// The owner handles all merges in one batch of events.
		s.nodes[1].getProcess().pause(shortWait)
		var calls []*call
		for next := certificateX; len(calls) < 40; next.key.Round++ {
			calls = append(calls, s.nodes[0].getProcess().submit(next))
		}
		for _, c := range calls {
			if isLost(c.key.Round) {
				s.expectVerdict(c, certificate.VerdictHold)
			} else {
				s.expectVerdict(c, certificate.VerdictAccept)
			}
		}
	})
}

// The simulated store decides at random which records need a read, so the race takes many keys.
func TestMergeAfterAReadKeepsWhatWasWrittenMeanwhile(t *testing.T) {
	runScenario(t, 1, 1, func(s *scenario) {
		p := s.nodes[0].getProcess()
		for x := certificateX; x.key.Round < scenarioKey.Round+60; x.key.Round++ {
			other := x
			other.valid = certificateY.valid
			p.pause(0) // both requests arrive in one batch of events
			for _, c := range []*call{p.submit(x), p.submit(other)} {
				s.expectVerdict(c, certificate.VerdictAccept)
			}
			if count := s.checker.loadDurableRecord(p.disk, x.key).Sets[0].Members.Count(); count != 11 {
				reportViolation("statement durability", "the record of %s has %d of 11 confirmed statements", x.key, count)
			}
		}
	})
}
