package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// endorseAt has only owners see submitted.
func (s *scenario) endorseAt(submitted submission, owners ...*node) {
	client := s.addServiceWithoutLookups(s.layout.Replicas)
	client.addCut(cut{nodes: slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(owners, n) })})
	s.waitForResult(client.submitOnceToFirstGroup(submitted))
	client.resetConnections()
}

func (s *scenario) requireMarkEverywhere(submitted submission, expected bool) {
	s.repairMesh()
	s.runFor(2 * longWait)
	for _, n := range s.nodes {
		if actual := hasMark(s.checker.loadDurableRecord(n.current, submitted.key), submitted.digest); actual != expected {
			reportViolation("possiblyAcceptedDigests", "%s has a mark for %s: %t, expected %t", n.id, submitted, actual, expected)
		}
	}
}

func TestConflictThatOnlyLaggingOwnersEndorsedIsNotListed(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.isolateNodes(s.nodes[3:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.endorseAt(certificateY, s.nodes[3:]...)
		s.requireMarkEverywhere(certificateY, false)
		s.nodes[0].restartFrom(emptyImage)
		s.requireMarkEverywhere(certificateX, true)
		s.requireReason(s.nodes[4].getProcess().submit(certificateY), certificate.ReasonBelowThreshold)
	})
}

func TestFurtherSignersReviveAVoidMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.isolateNodes(s.nodes[4])
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.expectRefusalOfY(s.nodes[0].getProcess())
		late := s.moveToUnusedRound(certificateX)
		s.endorseAt(late, s.nodes[4])
		s.requireMarkEverywhere(late, false)
		s.requireReason(s.nodes[4].getProcess().submit(late), certificate.ReasonBelowThreshold)
		late.valid = selectSigners(1, 11)
		s.requireReason(s.nodes[0].getProcess().submit(late), certificate.ReasonQuorumMet)
		s.requireMarkEverywhere(late, true)
	})
}

// Two owners first see the acceptance after its seal, and a third loses its disk.
func TestMinorityCannotVoidAnAcceptance(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.isolateNodes(s.nodes[3:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		result := s.nodes[0].getProcess().proposeUpdate(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
		s.runUntil(func() error { return *result })
		s.nodes[2].restartFrom(emptyImage)
		s.requireMarkEverywhere(certificateX, true)
	})
}

func TestCoordinatorOmitsItsOwnMinorityMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client, partition := s.addConnectedService(serviceConfig{}), s.isolateNodes(s.nodes[1])
		s.dropPackets(hasType[*wire.FetchReply], matchSender(s.nodes[1])) // No owner copies the mark, so it never becomes void.
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.expectRefusalOfY(s.nodes[0].getProcess())
		late := s.moveToUnusedRound(certificateX)
		s.endorseAt(late, s.nodes[1])
		s.network.removeFilter(partition)
		s.runFor(longWait)
		p := s.nodes[1].getProcess()
		p.runEvent(func() {
			p.verifier.Coordinator.Reader.ReadRecord(late.key, func(view *coordinator.RecordView, err error) {
				if err != nil || len(view.Marks) > 0 {
					reportViolation("reads", "a read returned %+v and %v, expected no mark", view, err)
				}
			})
		})
		s.requireReason(p.submit(late), certificate.ReasonBelowThreshold)
		s.runFor(coordinator.RequestTimeout)
		s.requireReason(client.submitOnce(late), certificate.ReasonBelowThreshold)
	})
}

// lagBehindQuarantine isolates laggards, and returns a certificate that only they would endorse.
func (s *scenario) lagBehindQuarantine(laggards ...*node) submission {
	s.isolateNodes(laggards...)
	s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
	s.expectRefusalOfY(s.nodes[0].getProcess())
	s.runFor(longWait)
	return s.moveToUnusedRound(certificateX)
}

func (s *scenario) waitUntilVoid(submitted submission) {
	s.repairMesh()
	s.runUntil(func() error {
		for _, n := range s.nodes {
			if hasMark(s.checker.loadDurableRecord(n.current, submitted.key), submitted.digest) {
				return fmt.Errorf("%s has a mark for %s", n.id, submitted)
			}
		}
		return nil
	})
	s.requireMarkEverywhere(submitted, false)
}

func TestRestartsKeepNoMinorityMark(t *testing.T) {
	for name, restart := range map[string]func(*scenario){
		"one owner copies it in its recovery": func(s *scenario) {
			s.nodes[2].crash()
			s.network.removeFilter(s.network.filters[0])
			s.runFor(2 * longWait)
		},
		"the epoch changes while one owner is down": func(s *scenario) {
			s.nodes[2].crash()
			s.network.removeFilter(s.network.filters[0])
			s.runFor(longWait)
			s.nodes[0].getProcess().submitProofs(s.declareEquivocation(11))
			s.runFor(2 * longWait)
		},
		"cold start": func(s *scenario) {
			for _, n := range s.nodes {
				n.crash()
			}
		},
		"cold start during the disputes": func(s *scenario) {
			s.dropPackets(hasType[*wire.ReadReply])
			s.network.removeFilter(s.network.filters[0])
			s.runFor(2 * longWait)
			s.restartGroup(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				late := s.lagBehindQuarantine(s.nodes[3:]...)
				s.endorseAt(late, s.nodes[3:]...)
				restart(s)
				s.waitUntilVoid(late)
			})
		})
	}
}

func TestRecoveringOwnerDisputesTheConflictOfItsOwnRecord(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		partition := s.isolateNodes(s.nodes[3:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.endorseAt(certificateY, s.nodes[3:]...)
		s.nodes[2].crash()
		s.network.removeFilter(partition)
		s.runFor(2 * longWait)
		s.waitUntilVoid(certificateY)
		s.requireMarkEverywhere(certificateX, true)
	})
}

func TestTwoRefusedCertificatesLeaveNoMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		first := s.lagBehindQuarantine(s.nodes[4])
		second := first
		second.valid = certificateY.valid
		s.endorseAt(first, s.nodes[4])
		s.endorseAt(second, s.nodes[4])
		s.waitUntilVoid(first)
	})
}

// The machine of one endorser returns, unnoticed, to an image without its endorsement. Two owners first see the acceptance after its seal.
func TestUnnoticedRollbackVoidsNoAcceptance(t *testing.T) {
	for name, takeImage := range map[string]func(*scenario) image{
		"image of the same incarnation": func(s *scenario) image { return s.listCurrentDisks()[2] },
		"abandoned image with a dispute": func(s *scenario) image {
			n := s.nodes[2]
			silence := s.dropPackets(matchSender(n), func(p *packet) bool {
				return p.message != nil && !hasType[*wire.Scan](p) && !hasType[*wire.Fetch](p)
			})
			s.endorseAt(submission{key: scenarioKey, digest: certificateY.digest, valid: selectSigners(7, 7)}, n)
			s.endorseAt(certificateX, s.nodes[0])
			s.runFor(longWait)
			abandoned := s.listCurrentDisks()[2]
			n.restartFrom(emptyImage)
			s.network.removeFilter(silence)
			s.waitForRecovery(n)
			return abandoned
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				s.dropPackets(hasType[*wire.Report], matchSender(s.nodes[2]))
				s.dropPackets(hasType[*wire.FetchReply], matchReceiver(s.nodes[3:]...))
				backup := takeImage(s)
				client := s.addServiceWithoutLookups(5)
				client.addCut(cut{nodes: s.nodes[3:]})
				s.requireReason(client.submitOnceToFirstGroup(certificateX), certificate.ReasonQuorumMet)
				result := s.nodes[0].getProcess().proposeUpdate(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
				s.runUntil(func() error { return *result })
				s.nodes[0].getProcess().submitProofs(s.declareEquivocation(1))
				s.runFor(longWait)
				s.nodes[2].restartFrom(backup)
				s.waitForRecovery(s.nodes[2])
				s.requireMarkEverywhere(certificateX, true)
			})
		})
	}
}

// One endorser loses only the accepted record, and keeps the later seal.
func TestDamagedRecordVoidsNoAcceptance(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.dropPackets(hasType[*wire.FetchReply], matchReceiver(s.nodes[3:]...))
		client := s.addServiceWithoutLookups(5)
		client.addCut(cut{nodes: s.nodes[3:]})
		s.requireReason(client.submitOnceToFirstGroup(certificateX), certificate.ReasonQuorumMet)
		result := s.nodes[0].getProcess().proposeUpdate(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
		s.runUntil(func() error { return *result })
		s.runFor(longWait)
		s.nodes[2].crash()
		s.nodes[2].damageRound(scenarioKey.Round)
		s.nodes[2].start()
		s.waitForRecovery(s.nodes[2])
		s.requireMarkEverywhere(certificateX, true)
	})
}

func TestLiarCannotVoidAnAcceptanceAtOtherOwners(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.applyUpdate(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
		s.liars = &liars{mesh: s.mesh, nodes: s.nodes[:1]}
		liar := s.nodes[0].getProcess()
		liar.runEvent(func() {
			v := liar.verifier
			key, stored := storage.Key{Space: v.Registry.FindEpoch(scenarioKey.Committee, scenarioKey.Epoch).ID, Round: scenarioKey.Round}, new(record.Record)
			v.Load(key, stored)
			stored.Marks, stored.VoidMarks = nil, stored.Marks
			stored.VoidMarks[0].IsVoid = true
			v.Put(key, 1, stored)
		})
		s.runFor(2 * longWait)
		for _, n := range s.nodes[1:] {
			if !hasMark(s.checker.loadDurableRecord(n.current, scenarioKey), certificateX.digest) {
				reportViolation("possiblyAcceptedDigests", "%s has lost the mark of %s", n.id, certificateX)
			}
		}
		s.applyUpdate(buildPruneUpdate(scenarioKey.Round)) // the liar's record never settles
	})
}

func TestStoppedOwnerDelaysOnlyTheFirstRefusals(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		late := s.lagBehindQuarantine(s.nodes[3:]...)
		s.endorseAt(late, s.nodes[3:]...)
		s.nodes[2].crash()
		s.network.removeFilter(s.network.filters[0])
		s.runFor(2 * longWait)
		var calls []*call
		for range 48 {
			calls = append(calls, s.nodes[0].getProcess().submit(late))
			s.runFor(2 * time.Millisecond)
		}
		for _, c := range calls {
			s.expectVerdict(c, certificate.VerdictRefuse)
		}
		last := s.nodes[0].getProcess().submit(late)
		if s.runFor(80 * time.Millisecond); last.result == nil {
			reportViolation("availability", "a later refusal still waits for the stopped owner")
		}
	})
}

func TestCoordinatorAwaitsALateOwnerThatRulesOutAMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		late := s.lagBehindQuarantine(s.nodes[4])
		s.endorseAt(late, s.nodes[4])
		s.dropPackets(hasType[*wire.FetchReply], matchSender(s.nodes[4]))
		s.network.removeFilter(s.network.filters[0])
		s.runFor(longWait)
		delayed := s.holdPackets(hasType[*wire.MergeReply], matchSender(s.nodes[:2]...))
		c := s.nodes[4].getProcess().submit(late)
		s.runFor(300 * time.Millisecond)
		s.releasePackets(delayed)
		s.requireReason(c, certificate.ReasonBelowThreshold)
	})
}
