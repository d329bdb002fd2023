package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

var undeclaredGroup = meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}

// failAllStores fails the next write of every node, and returns once the stores are open again.
func (s *scenario) failAllStores() {
	for _, p := range listProcesses(s.nodes) {
		p.store.isSyncBlocked = true
		p.runEvent(func() { p.verifier.Fail(errInjected) })
	}
	s.runFor(2 * maxExitDelay)
}

// reopenAllStores fails every node, and starts it again within its process after changeDisks.
func (s *scenario) reopenAllStores(changeDisks func()) {
	failed := listProcesses(s.nodes)
	s.crashAllNodes()
	changeDisks()
	for _, p := range failed {
		p.verifier.Fail(errInjected)
		p.node.disks[0].memoryAnchor = p.verifier.Recovery.GetMemoryAnchor()
	}
	s.startAllNodes()
	s.runFor(maxOutageDuration)
}

func TestReopenedStoresNeedNoStatement(t *testing.T) {
	runConfiguredScenario(t, undeclaredGroup, func(s *scenario) {
		s.decideAll(certificateX)
		s.isOperatorAbsent = true
		// The second failure interrupts the recoveries.
		fences := s.dropPackets(hasType[*wire.Fence])
		s.failAllStores()
		s.failAllStores()
		s.network.removeFilter(fences)
		s.waitUntilSettled()
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}

func TestReopenedStoresNeedAStatementAfterAPause(t *testing.T) {
	runConfiguredScenario(t, undeclaredGroup, func(s *scenario) {
		s.isOperatorAbsent = true
		s.reopenAllStores(func() {
			for _, n := range s.nodes {
				n.current.machine.disruptionMarker++
			}
		})
		s.requireTrust(quorum.Unvouched, s.nodes...)
	})
}

func TestReopeningVouchesForNoUnvouchedDisk(t *testing.T) {
	runConfiguredScenario(t, undeclaredGroup, func(s *scenario) {
		s.isOperatorAbsent = true
		s.crashAllNodes()
		s.startAllNodes()
		s.runFor(shortWait)
		s.failAllStores()
		s.requireTrust(quorum.Unvouched, s.nodes...)
	})
}

// The operator replaces the failed volumes by their snapshots, and restarts no process.
func TestMemoryAnchorRejectsASnapshotOfTheVolume(t *testing.T) {
	for name, isBooted := range map[string]bool{"a shorter log": false, "a log that another process has extended": true} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScenario(t, undeclaredGroup, func(s *scenario) {
				backups := collectImages(s.nodes)
				s.decideAll(certificateX)
				s.isOperatorAbsent = true
				s.runFor(longWait)
				latest := s.listCurrentDisks()
				s.reopenAllStores(func() {
					s.runFor(longWait) // The reports in flight are lost.
					for index, n := range s.nodes {
						for n.replaceDisk(backups[index]); isBooted && n.disks[0].end < latest[index].end; n.crash() {
							n.start()
							s.runFor(shortWait)
						}
					}
				})
				s.requireTrust(quorum.Unvouched, s.nodes...)
				s.restoreGroup(0)
			})
		})
	}
}
