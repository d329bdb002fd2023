package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// refusingFacts each make a bare majority refuse a certificate, which they return.
var refusingFacts = map[string]func(*scenario) submission{
	"evidence": func(s *scenario) submission {
		s.nodes[0].getProcess().submitProofs(s.declareEquivocation(1))
		return certificateX
	},
	"parent": func(s *scenario) submission {
		s.applyAtFirstOwner(buildParentUpdate("image", certificateX.valid))
		return certificateX
	},
	"seal": func(s *scenario) submission {
		s.applyAtFirstOwner(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
		return certificateX
	},
	"conflict": func(s *scenario) submission {
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		return certificateY
	},
}

// injectIntactFault crashes, starts or partitions random nodes, or changes the epoch. No disk loses a synced write.
func (s *scenario) injectIntactFault() {
	n := s.nodes[s.random.IntN(len(s.nodes))]
	switch p := n.getProcess(); s.random.IntN(6) {
	case 0:
		n.crash()
	case 1, 2:
		n.crash()
		n.start()
	case 3:
		s.network.removeFilters()
		s.isolateNodes(n, s.nodes[s.random.IntN(len(s.nodes))])
	case 4:
		s.network.removeFilters()
	default:
		if p != nil && p.verifier.Active {
			p.submitProofs(s.declareEquivocation(9 + s.random.IntN(3)))
		}
	}
	s.runFor(time.Duration(s.random.Int64N(int64(time.Millisecond << s.random.IntN(11)))))
}

func TestNoMinorityMarkRemainsOnceEveryOwnerIsBackWithItsDisk(t *testing.T) {
	const seedCount, faultCount = 20, 25
	for _, replicas := range []int{5, 6} {
		for name, addFact := range refusingFacts {
			t.Run(fmt.Sprintf("%s in a group of %d", name, replicas), func(t *testing.T) {
				runScenarioSeeds(t, replicas, 1, seedCount, func(s *scenario) {
					laggards := s.nodes[s.layout.Majority():]
					s.isolateNodes(laggards...)
					refused := addFact(s)
					s.runFor(longWait)
					s.endorseAt(refused, laggards...)
					for range faultCount {
						s.injectIntactFault()
					}
					s.waitUntilVoid(refused)
				})
			})
		}
	}
}

// interruptRecoveryAfterWrite starts n, and crashes it in the commit that follows a message for which isCause is true.
// The disk keeps that commit only through its first write to space.
func (s *scenario) interruptRecoveryAfterWrite(n *node, isCause func(*packet) bool, space uint32) {
	causes := s.holdPackets(isCause, matchReceiver(n))
	n.start()
	s.runFor(shortWait)
	s.sendStatement(s.signStatement(false)) // A partition may leave it no active majority.
	s.runUntil(func() error {
		if len(causes.held) == 0 {
			return errUnanswered
		}
		return nil
	})
	s.runFor(shortWait)
	p := n.getProcess()
	p.store.isSyncBlocked = true
	s.releasePackets(causes)
	s.runFor(shortWait)
	unsynced := p.store.records[len(p.disk.records):]
	index := slices.IndexFunc(unsynced, func(written logRecord) bool { return written.Key.Space == space })
	if index < 0 {
		reportViolation("progress", "%s has no unsynced write to space %d", p, space)
	}
	if lost := unsynced[index+1:]; len(lost) > 0 {
		p.store.records, p.store.end, p.store.hash = p.store.records[:len(p.store.records)-len(lost)], lost[0].Position, lost[0].previousHash
	}
	p.store.writeFrame(p.store.image)
	n.crash()
}

func TestCrashAfterACopiedEntryKeepsNoMinorityMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		partition := s.isolateNodes(s.nodes[3:]...)
		refused := refusingFacts["seal"](s)
		s.runFor(longWait)
		s.endorseAt(refused, s.nodes[3:]...)
		s.nodes[2].crash()
		s.network.removeFilter(partition)
		s.nodes[0].getProcess().submitProofs(s.declareEquivocation(11))
		s.runFor(2 * longWait)
		s.interruptRecoveryAfterWrite(s.nodes[2], hasType[*wire.LogEntries], host.SpaceRegistryLog)
		s.waitUntilVoid(refused)
	})
}

// The copied record has the statements of the refused certificate, but not its mark.
func TestCrashAfterACopiedRecordKeepsNoMinorityMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		partition := s.isolateNodes(s.nodes[3:]...)
		refused := refusingFacts["conflict"](s)
		s.runFor(longWait)
		s.endorseAt(refused, s.nodes[3:]...)
		s.nodes[2].crash()
		s.submitTo(refused, s.nodes[:2]...)
		s.interruptRecoveryAfterWrite(s.nodes[2], hasType[*wire.FetchReply], s.checker.findEpoch(scenarioKey).ID)
		s.network.removeFilter(partition)
		s.runFor(2 * longWait)
		s.waitUntilVoid(refused)
	})
}
