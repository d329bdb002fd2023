package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func buildSealUpdate(round uint64) *registry.Update {
	return &registry.Update{Seals: buildPruneUpdate(round).Seals}
}

// applyAtFirstOwner waits only for a majority, unlike applyUpdate.
func (s *scenario) applyAtFirstOwner(update *registry.Update) {
	result := s.nodes[0].getProcess().proposeUpdate(update)
	s.runUntil(func() error { return *result })
	s.runFor(longWait)
}

func TestEarlierCopyOfARecordKeepsNoMinorityMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		partition := s.isolateNodes(s.nodes[3:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.endorseAt(certificateY, s.nodes[3:]...)
		s.nodes[2].crash()
		s.dropPackets(hasType[*wire.FetchReply], matchSender(s.nodes[3:]...), matchReceiver(s.nodes[:2]...))
		s.network.removeFilter(partition)
		further := certificateX
		further.valid = selectSigners(1, 11)
		s.endorseAt(further, s.nodes[:2]...)
		// The recovery copies the further signers first, and the minority's mark afterwards.
		laterCopies := s.dropPackets(hasType[*wire.ScanReply], matchSender(s.nodes[3:]...), matchReceiver(s.nodes[2]))
		s.nodes[2].start()
		s.runFor(shortWait)
		s.network.removeFilter(laterCopies)
		s.waitForRecovery(s.nodes[2])
		s.waitUntilVoid(certificateY)
		s.requireMarkEverywhere(certificateX, true)
	})
}

func TestFurtherEntryDuringARestartKeepsNoMinorityMark(t *testing.T) {
	for name, updates := range map[string][2]*registry.Update{
		"seal":       {buildSealUpdate(scenarioKey.Round), buildSealUpdate(scenarioKey.Round + 1)},
		"parent":     {buildParentUpdate("image", certificateX.valid), buildParentUpdate("vendor", selectSigners(10, 11))},
		"revocation": {buildRevokeUpdate(signers[1].id), buildRevokeUpdate(signers[11].id)},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				partition := s.isolateNodes(s.nodes[3:]...)
				s.applyAtFirstOwner(updates[0])
				s.endorseAt(certificateX, s.nodes[3:]...)
				s.nodes[2].crash()
				s.network.removeFilter(partition)
				s.applyAtFirstOwner(updates[1])
				s.waitUntilVoid(certificateX)
			})
		})
	}
}

// One endorser returns to an image with the earlier entry, which does not refuse the acceptance. Two owners first see it after the later entry.
func TestEntryAfterAnImageVoidsNoAcceptance(t *testing.T) {
	for name, updates := range map[string][2]*registry.Update{
		"seal":       {buildSealUpdate(scenarioKey.Round - 1), buildSealUpdate(scenarioKey.Round)},
		"parent":     {buildParentUpdate("vendor", selectSigners(10, 11)), buildParentUpdate("image", certificateX.valid)},
		"revocation": {buildRevokeUpdate(signers[11].id), buildRevokeUpdate(signers[1].id)},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				s.applyAtFirstOwner(updates[0])
				s.dropPackets(hasType[*wire.Report], matchSender(s.nodes[2]))
				s.dropPackets(hasType[*wire.FetchReply], matchReceiver(s.nodes[3:]...))
				backup := s.listCurrentDisks()[2]
				client := s.addServiceWithoutLookups(5)
				client.addCut(cut{nodes: s.nodes[3:]})
				s.requireReason(client.submitOnceToFirstGroup(certificateX), certificate.ReasonQuorumMet)
				s.applyAtFirstOwner(updates[1])
				s.nodes[2].restartFrom(backup)
				s.waitForRecovery(s.nodes[2])
				s.requireMarkEverywhere(certificateX, true)
			})
		})
	}
}

// interruptRecovery starts n, and stops it once its peers have its fence, and it has their registry log.
func (s *scenario) interruptRecovery(n *node) {
	copies := s.dropPackets(hasType[*wire.ScanReply], matchReceiver(n))
	n.start()
	s.runFor(longWait)
	if n.findVoter() != nil {
		s.t.Fatalf("%s has recovered, expected it to wait for its copies", n.id)
	}
	n.crash()
	s.network.removeFilter(copies)
}

func TestInterruptedRecoveryKeepsNoMinorityMark(t *testing.T) {
	for name, beforeRestart := range map[string]func(*scenario){
		"the owner copies the mark afterwards": func(s *scenario) { s.nodes[2].crash() },
		"the owner has disputed the mark": func(s *scenario) {
			s.runFor(2 * longWait)
			s.nodes[2].crash()
			s.endorseAt(s.moveToUnusedRound(s.moveToUnusedRound(certificateX)), s.nodes[:2]...)
		},
		"the epoch changes while the owner is down": func(s *scenario) {
			s.nodes[2].crash()
			s.nodes[0].getProcess().submitProofs(s.declareEquivocation(11))
			s.runFor(2 * longWait)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				late := s.lagBehindQuarantine(s.nodes[3:]...)
				s.endorseAt(late, s.nodes[3:]...)
				s.dropPackets(hasType[*wire.ReadReply])
				s.network.removeFilter(s.network.filters[0])
				beforeRestart(s)
				s.interruptRecovery(s.nodes[2])
				s.interruptRecovery(s.nodes[2])
				s.nodes[2].start()
				s.waitForRecovery(s.nodes[2])
				s.waitUntilVoid(late)
			})
		})
	}
}

// One endorser lacks its endorsement, and has the refusing fact only from an interrupted recovery, or from
// before a salvage. Two owners first see the acceptance after that fact.
func TestInterruptedRecoveryVoidsNoAcceptance(t *testing.T) {
	facts := map[string]func(*scenario){
		"seal":       func(s *scenario) { s.applyAtFirstOwner(buildSealUpdate(scenarioKey.Round)) },
		"parent":     func(s *scenario) { s.applyAtFirstOwner(buildParentUpdate("image", certificateX.valid)) },
		"revocation": func(s *scenario) { s.applyAtFirstOwner(buildRevokeUpdate(signers[1].id)) },
		"evidence": func(s *scenario) {
			s.nodes[0].getProcess().submitProofs(s.declareEquivocation(1))
			s.runFor(longWait)
		},
	}
	losses := map[string]func(s *scenario, n *node, backup image){
		"unnoticed rollback": func(s *scenario, n *node, backup image) {
			n.replaceDisk(backup)
			s.interruptRecovery(n)
		},
		"salvage between the starts": func(s *scenario, n *node, _ image) {
			n.crash()
			s.endorseAt(s.moveToUnusedRound(s.moveToUnusedRound(certificateX)), s.nodes[:2]...)
			s.interruptRecovery(n)
			n.damageRound(scenarioKey.Round)
			repairs := s.dropPackets(hasType[*wire.RepairReply])
			s.interruptRecovery(n)
			s.network.removeFilter(repairs)
		},
	}
	for factName, addFact := range facts {
		for lossName, loseMark := range losses {
			t.Run(factName+", "+lossName, func(t *testing.T) {
				runScenario(t, 5, 1, func(s *scenario) {
					n := s.nodes[2]
					s.dropPackets(hasType[*wire.Report], matchSender(n))
					s.dropPackets(hasType[*wire.FetchReply], matchReceiver(s.nodes[3:]...))
					backup, client := s.listCurrentDisks()[2], s.addServiceWithoutLookups(5)
					client.addCut(cut{nodes: s.nodes[3:]})
					s.requireReason(client.submitOnceToFirstGroup(certificateX), certificate.ReasonQuorumMet)
					addFact(s)
					loseMark(s, n, backup)
					n.start()
					s.waitForRecovery(n)
					s.requireMarkEverywhere(certificateX, true)
				})
			})
		}
	}
}
