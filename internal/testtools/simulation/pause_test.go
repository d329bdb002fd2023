package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestPauseOfAWholeMeshNeedsNoRestore(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		s.decideAll(certificateX)
		for _, n := range s.nodes {
			n.getProcess().pause(2 * host.MaxPauseDuration)
		}
		s.runFor(3 * host.MaxPauseDuration)
		s.expectRefusalOfY(s.getKeyOwners()[0].getProcess())
	})
}

// The proposer has a prepared ballot in the snapshot, and may have used it before the revert.
func TestResumedProposerDoesNotReuseItsBallot(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		p := s.nodes[0].getProcess()
		s.proposeAtRegistry()
		snapshot := s.takeIdleSnapshots(s.nodes[0])[0]
		previous := p.verifier.Vector[0]
		s.network.onSend = func(sent *packet) {
			if proposal, isProposal := sent.message.(*wire.Proposal); isProposal && proposal.Ballot.Incarnation == previous {
				reportViolation("log agreement", "%s proposed with the ballot %+v from before its snapshot", p, proposal.Ballot)
			}
		}
		snapshot.resumeProcess(resumption{hasSignal: true, keepsAnchor: s.hasDeclaredAnchors})
		s.waitUntilSettled()
		p.runEvent(func() { p.verifier.Log.ApplyUpdate(meshAuthority.Sign(buildScenarioEpoch(50)), func(error) {}) })
		s.runFor(longWait)
	})
}

// The resumed process stores a record at a position that its peers' cursors have passed.
func TestPeersCopyWhatAResumedProcessStoredBeforeItNoticed(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		snapshot := s.takeIdleSnapshots(s.nodes[2])[0]
		s.acceptNextKey(s.acceptNextKey(s.acceptNextKey(certificateX)))
		s.runFor(3 * witnessDelay)
		partition := s.isolateNodes(s.nodes[2])
		s.runFor(shortWait)
		snapshot.resumeProcess(resumption{})
		s.expectVerdict(snapshot.process.submit(certificateX), certificate.VerdictHold)
		s.network.removeFilter(partition)
		s.waitForResumeError(snapshot.process)
	})
}

// The machines are loaded once, so the journals have no later frame.
func TestSavedMachinesNeedNoRestore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.runFor(longWait)
		for _, snapshot := range s.takeIdleSnapshots(s.nodes[:3]...) {
			snapshot.resumeProcess(resumption{hasSignal: true, keepsAnchor: true})
		}
		s.waitUntilSettled()
		s.expectRefusalOfY(s.nodes[0].getProcess())
	})
}
