package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestCompetingProposersProgressAtAnyLatency(t *testing.T) {
	const ms = time.Millisecond
	for _, delays := range []struct{ network, sync time.Duration }{{300 * ms, ms}, {ms, 500 * ms}, {1000 * ms, 200 * ms}} {
		t.Run(fmt.Sprint(delays.network, " network, ", delays.sync, " sync"), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				s.maxNetworkDelay, s.maxSyncDelay = delays.network, delays.sync
				for round := range uint64(8) {
					seal := &registry.Update{Seals: []registry.Range{{Committee: scenarioKey.Committee, Epoch: scenarioKey.Epoch, ThroughRound: round}}}
					// A seal needs two entries and a barrier, or five round trips.
					deadline := s.now + 20*(delays.network+delays.sync)
					for status := registry.UpdateNew; status != registry.UpdateStored; status, _ = s.checker.log.CheckUpdate(seal) {
						if s.now > deadline {
							reportViolation("progress", "seal %d is not stored after 20 round trips", round)
						}
						for _, n := range s.nodes {
							n.getProcess().proposeUpdate(seal)
						}
						s.runFor(longWait / 2)
					}
				}
			})
		})
	}
}

func TestMajorityReadIgnoresValueThatOneAcceptorHas(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		owners := s.getOwners(0)
		s.prepareBallot(owners[0])
		s.dropPackets(hasType[*wire.Proposal], matchSender(owners[0]))
		s.proposeValue(owners[0].getProcess(), "abandoned")
		replies := s.holdPackets(hasType[*wire.SyncReply], matchSender(owners[1:]...))
		s.schedule(shortWait, func() { s.network.removeFilter(replies) })
		if err := s.syncEvidence(s.nodes[6].getProcess()); err != nil {
			reportViolation("progress", "the read failed with %v, although four acceptors have no value", err)
		}
	})
}

func TestMajorityReadAdaptsToASlowNetwork(t *testing.T) {
	const roundTrip = 1200 * time.Millisecond
	runScenario(t, 5, 2, func(s *scenario) {
		reader := s.nodes[6].getProcess()
		delay := s.dropPackets(hasType[*wire.SyncReply])
		s.network.onSend = func(p *packet) {
			if delay.matches(p) {
				s.schedule(roundTrip, func() { s.network.deliver(p) })
			}
		}
		var results []error
		for range 3 {
			reader.runEvent(func() { reader.verifier.Log.Syncer.SyncEvidence(func(err error) { results = append(results, err) }) })
			s.runFor(2 * roundTrip)
		}
		if len(results) != 3 || results[1] != nil || results[2] != nil {
			reportViolation("progress", "the reads ended with %v, expected the second and the third to succeed", results)
		}
		s.network.onSend = nil
	})
}
