package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// publishRetirement retires groups that are empty, and leaves their machines off.
func (s *scenario) publishRetirement(groups ...topology.GroupID) {
	signed := s.retireGroups(groups...)
	for _, group := range groups {
		for _, n := range s.getOwners(group) {
			n.crash()
		}
	}
	s.installAddressBook(signed, s.listUnretiredNodes()...)
}

// The new witnesses never get a report.
func TestRollbackAfterRetirementOfWitnesses(t *testing.T) {
	runScenario(t, 3, 4, func(s *scenario) {
		s.dropPackets(hasType[*wire.Report], matchSender(s.getOwners(1)...), matchReceiver(s.getOwners(0)...))
		owners := s.getOwners(1)
		backups := collectImages(owners)
		s.emptyGroups(2)
		accepted := s.acceptInNewEpoch(1)
		s.runFor(witnessDelay)
		s.dropPackets(hasType[*wire.Report])
		s.publishRetirement(2)
		rollBackMachines(owners, backups)
		s.requireHold(owners, accepted)
		s.restoreGroup(1)
	})
}

func TestGroupAfterRetiredOneBecomesWitness(t *testing.T) {
	runScenario(t, 3, 4, func(s *scenario) {
		s.emptyGroups(2)
		s.publishRetirement(2)
		s.runFor(witnessDelay)
		owners := s.getOwners(1)
		backups := collectImages(owners)
		accepted := s.acceptInNewEpoch(1)
		s.runFor(witnessDelay)
		rollBackMachines(owners, backups)
		s.requireHold(owners, accepted)
		s.restoreGroup(1)
	})
}

// Retired machines answer a cold start that has an old address book. The book then
// arrives before the last peer does, and the retired witnesses' answers must not count.
func TestAnswersOfRetiredWitnessesDoNotCountForTheirSuccessors(t *testing.T) {
	runScenario(t, 3, 4, func(s *scenario) {
		s.dropPackets(hasType[*wire.Report], matchSender(s.getOwners(1)...), matchReceiver(s.getOwners(0)...))
		s.emptyGroups(2)
		s.runFor(witnessDelay)
		owners, retired := s.getOwners(1), s.getOwners(2)
		s.dropPackets(hasType[*wire.Report], matchReceiver(retired...))
		s.dropPackets(hasType[*wire.AddressBook])
		backups, signed := collectImages(owners), s.retireGroups(2)
		s.installAddressBook(signed, s.listUnretiredNodes()...)
		accepted := s.acceptInNewEpoch(1)
		s.runFor(witnessDelay)

		reservations := s.holdPackets(hasType[*wire.ReserveReply])
		answers := s.holdPackets(hasType[*wire.WitnessReply], matchSender(s.getOwners(3)...))
		rollBackMachines(owners, backups)
		s.runFor(longWait)
		s.installAddressBook(signed, owners...)
		s.releasePackets(reservations)
		s.runFor(longWait)
		s.network.removeFilter(answers)
		s.requireHold(owners, accepted)
		s.restoreGroup(1)
	})
}

func TestBarrierOfRestoredLogSkipsRetiredGroup(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		s.applyUpdate(&registry.Update{Drains: []topology.GroupID{1}})
		backup := s.backUpMesh()
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.publishRetirement(1)
		s.rollBackMesh(backup, s.getOwners(0)...)
		s.installAddressBook(s.signAddressBook(), s.getOwners(0)...)
		restores := s.orderRestores(2)
		s.applyUpdate(buildParentUpdate("image", selectSigners(1, 2)))
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.applyUpdate(restores)
	})
}

func TestRetiredGroupExitsOnOldDisksAndNobodyContactsIt(t *testing.T) {
	runScenario(t, 3, 6, func(s *scenario) {
		placed := s.moveToGroup(certificateX, 1)
		owners := s.getOwners(1)
		backups := collectImages(owners)
		s.emptyGroups(1, 2, 3)
		s.publishRetirement(1, 2, 3)
		s.network.onSend = func(p *packet) {
			if s.isRetired(s.layout.Group(p.to.Node)) {
				reportViolation("retirement", "%s sent a message to the retired %s", p.from, p.to.Node)
			}
		}
		s.applyUpdate(buildScenarioEpoch(2))
		s.restartGroup(0)
		s.runFor(10 * longWait)
		s.network.onSend = nil

		rollBackMachines(owners, backups)
		booted := owners[0].getProcess()
		s.expectVerdict(booted.submit(placed), certificate.VerdictHold)
		s.waitForExit(booted)
	})
}

func TestBarrierStillWaitsForGroupsThatRemain(t *testing.T) {
	runScenario(t, 3, 3, func(s *scenario) {
		s.emptyGroups(1)
		s.publishRetirement(1)
		s.applyUpdate(buildScenarioEpoch(2))
		s.isolateNodes(s.getOwners(2)...)
		result := s.drawProcess(0).proposeUpdate(buildParentUpdate("image", selectSigners(1, 2)))
		if s.runFor(longWait); *result == nil {
			reportViolation("the barrier", "a late parent is stored, although group 2 is unreachable")
		}
	})
}
