package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Each scenario in this file and in registrylog_test.go is the shortest schedule
// in which one safety rule matters. runner/mutants.go removes the rules.

// confineRecords disables anti-entropy and keeps merges from the excluded nodes.
func (s *scenario) confineRecords(excluded ...*node) {
	s.dropPackets(hasType[*wire.Report])
	s.dropPackets(hasType[*wire.Merge], matchReceiver(excluded...))
}

// salvageImage returns the node's disk without the records of one key space.
func (n *node) salvageImage(lostSpace uint32) image {
	salvaged := n.current.image
	salvaged.origin = storage.OriginSalvaged
	salvaged.records = slices.DeleteFunc(slices.Clone(salvaged.records), func(r logRecord) bool { return r.Key.Space == lostSpace })
	return salvaged
}

func TestForgottenAcknowledgementIsDiscarded(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, b, c, d, e := s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3], s.nodes[4]
		s.confineRecords(d, e)
		lateMerge := s.holdPackets(hasType[*wire.Merge], matchReceiver(c))
		x := a.getProcess().submit(certificateX)
		s.runFor(shortWait)

		s.dropPackets(matchSender(a), matchReceiver(b))
		b.restartFrom(emptyImage)
		s.waitForRecovery(b)
		s.releasePackets(lateMerge)
		s.expectVerdict(x, certificate.VerdictHold)
	})
}

func TestRecoveryWaitsForPeersThatIntersectEveryMajority(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.confineRecords(s.nodes[3:]...)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.isolateNodes(s.nodes[1:3]...)
		s.nodes[0].restartFrom(emptyImage)
		s.expectStillRecovering(s.nodes[0])
	})
}

func TestRecoveryDoesNotWaitForSlowestCopy(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a := s.nodes[0]
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		for _, slow := range s.nodes[1:] {
			scans := s.holdPackets(hasType[*wire.ScanReply], matchSender(slow), matchReceiver(a))
			a.restartFrom(emptyImage)
			if s.runFor(longWait); !a.getProcess().verifier.Active {
				s.t.Fatalf("%s is not active, expected it to recover without %s", a.id, slow.id)
			}
			s.releasePackets(scans)
		}
	})
}

func (s *scenario) expectStillRecovering(n *node) {
	if s.runFor(longWait); n.getProcess().verifier.Active {
		reportViolation("P5", "%s is active, expected it to wait for more peers", n.id)
	}
}

func TestRecoveryRejectsPeerThatRestartedAfterReservation(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.confineRecords(s.nodes[3:]...)
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.isolateNodes(b)
		fences := s.holdPackets(hasType[*wire.Fence], matchSender(a))
		a.restartFrom(emptyImage)
		s.waitUntilHeld(fences)

		c.restartFrom(emptyImage)
		s.releasePackets(fences)
		s.expectStillRecovering(a)
	})
}

func TestRecoveryRejectsSupersededPeer(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		a, b, c, d, e := s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3], s.nodes[4]
		s.confineRecords(c, d)
		s.dropPackets(hasType[*wire.Superseded])
		lateMerge := s.holdPackets(hasType[*wire.Merge], matchReceiver(b))
		x := e.getProcess().submit(certificateX)
		s.runFor(shortWait)

		// A forgets X and chooses the first copy of B, C and D as its peers.
		s.dropPackets(matchSender(a), matchReceiver(e))
		fences := s.holdPackets(hasType[*wire.Fence], matchSender(a))
		a.restartFrom(emptyImage)
		s.waitUntilHeld(fences)

		b.duplicate(b.current.image)
		s.waitForRecovery(b)
		b.routes = 1 << e.id
		s.releasePackets(lateMerge)
		s.expectVerdict(x, certificate.VerdictAccept)
		s.releasePackets(fences)
		s.expectStillRecovering(a)
	})
}

// With four owners, two peers intersect every majority, but not every other pair
// of peers. A superseded copy would then hide its own fence from a recovery.
func TestFenceSurvivesRecoveriesInEvenGroup(t *testing.T) {
	runScenario(t, 4, 1, func(s *scenario) {
		a, b, c, d := s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3]
		s.dropPackets(hasType[*wire.Superseded])
		recoverWithout := func(recovering, slow *node, restart func()) {
			partition := s.dropPackets(matchSender(recovering), matchReceiver(slow))
			a.routes = 0
			restart()
			s.runFor(shortWait)
			a.routes = ^uint64(0)
			s.network.removeFilter(partition)
			s.waitForRecovery(recovering)
		}
		recoverWithout(a, d, func() { a.duplicate(a.current.image) })
		s.confineRecords(d)
		s.expectVerdict(a.findVoter().submit(certificateX), certificate.VerdictAccept)
		recoverWithout(b, c, func() { b.restartFrom(emptyImage) })
		recoverWithout(c, b, func() { c.restartFrom(emptyImage) })
		s.expectRefusalOfY(b.getProcess())
	})
}

func TestDelayedReservationDoesNotSupersedeOnlyCopy(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a := s.nodes[0]
		backup, lastFailedLink := a.current.image, uint32(len(s.processes)+3)
		delayed := s.holdPackets(matchSender(a), func(p *packet) bool { return p.from.link <= lastFailedLink })
		for a.getProcess().link < lastFailedLink {
			a.restartProcess()
			s.runFor(shortWait)
		}
		a.restartFrom(backup)
		s.waitForRecovery(a)
		s.releasePackets(delayed)
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.runFor(longWait)
	})
}

func TestCursorIsCutBackWhenPeerRollsBack(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		// B's cursor into A's log moves far beyond the end of A's backup.
		backupOfA := a.current.image
		for range 8 {
			c.restartProcess()
			s.waitForRecovery(c)
		}
		s.runFor(longWait)
		backupOfB := b.current.image

		s.confineRecords(c)
		a.restartFrom(backupOfA)
		s.waitForRecovery(a)
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		b.restartFrom(backupOfB)
		s.waitForRecovery(b)
		s.isolateNodes(a)
		s.expectRefusalOfY(c.getProcess())
	})
}

func TestCorruptDiskIsRepairedFromPeers(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.runFor(longWait)
		for _, n := range s.nodes {
			n.restartFrom(n.salvageImage(s.checker.findEpoch(scenarioKey).ID))
			s.waitForRecovery(n)
		}
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

func TestCopyFollowsRelocatedRecords(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.confineRecords(c)
		s.expectVerdict(a.getProcess().submit(certificateX), certificate.VerdictAccept)
		scans := s.holdPackets(hasType[*wire.Scan])
		b.restartFrom(emptyImage)
		s.runFor(shortWait)

		a.getProcess().store.removeDurablePrefix()
		s.releasePackets(scans)
		s.waitForRecovery(b)
		s.isolateNodes(a)
		s.expectRefusalOfY(c.getProcess())
	})
}

// C has the key without X's acceptance. While B fetches that version, its copy
// from A scans ahead, and must still compare the key afterwards.
func TestCopyComparesKeyThatAnotherCopyWasFetching(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		partial, later := certificateX, certificateX
		partial.valid = selectSigners(1, 3)
		s.expectVerdict(a.getProcess().submit(partial), certificate.VerdictRefuse)
		s.runFor(shortWait)
		s.confineRecords(c)
		for ; later.key.Round < scenarioKey.Round+40; later.key.Round++ {
			s.expectVerdict(a.getProcess().submit(later), certificate.VerdictAccept)
		}
		// The store splits a scan into pages at random.
		for range 16 {
			scans := s.holdPackets(hasType[*wire.ScanReply], matchSender(a))
			fetches := s.holdPackets(hasType[*wire.FetchReply], matchSender(c))
			b.restartFrom(emptyImage)
			s.runFor(shortWait)
			s.releasePackets(scans)
			s.releasePackets(fetches)
			s.waitForRecovery(b)
		}
		s.isolateNodes(a)
		s.expectRefusalOfY(c.getProcess())
	})
}

// The store's pruned ranges outlive the corruption of the entry that caused them.
// If no peer had that entry, the node would serve keys that it cannot store.
func TestPruneThatOneOwnerKnowsSurvivesCorruption(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		x, y, owners := s.moveToGroup(certificateX, 1), s.moveToGroup(certificateY, 1), s.getOwners(1)
		s.confineRecords(owners[2])
		s.expectVerdict(owners[0].getProcess().submit(x), certificate.VerdictAccept)
		s.dropPackets(hasType[*wire.LogEntries], matchReceiver(owners[1:]...))
		s.nodes[0].getProcess().proposeUpdate(buildPruneUpdate(x.key.Round))
		s.runFor(longWait)

		s.isolateNodes(owners...)
		owners[0].restartFrom(owners[0].salvageImage(host.SpaceRegistryLog))
		s.waitForRecovery(owners[0])
		s.isolateNodes(owners[1])
		s.expectVerdict(owners[2].getProcess().submit(y), certificate.VerdictRefuse)
	})
}

// A corrupt disk can hold records of an epoch that its registry log has lost. A
// peer whose cursor passed them without copying them would never see them again.
func TestCopyIncludesRecordsOfUnknownEpoch(t *testing.T) {
	runScenario(t, 3, 2, func(s *scenario) {
		owners, x := s.getOwners(1), certificateX
		a, b, c := owners[0], owners[1], owners[2]
		s.confineRecords(c)
		lag := s.dropPackets(hasType[*wire.LogEntries], matchReceiver(b, c))
		x.key.Epoch++
		s.applyUpdate(buildScenarioEpoch(x.key.Epoch))
		x = s.moveToGroup(x, 1)
		s.expectVerdict(a.getProcess().submit(x), certificate.VerdictHold)

		partition := s.dropPackets(hasType[*wire.LogEntries], matchSender(s.getOwners(0)...))
		a.restartFrom(a.salvageImage(host.SpaceRegistryLog))
		s.waitForRecovery(a)
		s.restartSequentially(b)
		s.network.removeFilter(lag)
		s.network.removeFilter(partition)

		backup := b.current.image

		// A already has the mark, so it acknowledges without a write, unless that is the epoch's first re-check in a second.
		other := s.moveToGroup(x, 1)
		for range 2 {
			s.runFor(2 * time.Second)
			s.expectVerdict(a.getProcess().submit(other), certificate.VerdictAccept)
		}
		s.expectVerdict(a.getProcess().submit(x), certificate.VerdictAccept)
		b.restartFrom(backup)
		s.waitForRecovery(b)
	})
}

func TestGroupRestoredFromBackupHoldsUntilRestore(t *testing.T) {
	runScenario(t, 5, 3, func(s *scenario) { s.runRestore(1) })
}

func TestRegistryGroupRestoredFromBackupHoldsUntilRestore(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) { s.runRestore(0) })
}
