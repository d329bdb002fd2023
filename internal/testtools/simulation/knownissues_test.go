package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// expectKnownIssue marks an expected failure: the scenario fails once its bug no longer shows.
func expectKnownIssue(isShown bool) {
	if !isShown {
		reportViolation("the known issues", "the bug no longer shows; remove this known issue from docs/known-issues.md, and invert its test")
	}
}

// The machine's disk equals that of the only owner which a rollback of the group has missed.
func TestKnownIssueRehearsedMachineInAColdStartForcesARestore(t *testing.T) {
	runConfiguredScenario(t, meshConfig{replicas: 6, groupCount: 1, hasUndeclaredAnchors: true}, func(s *scenario) {
		booted := s.bootBackup(func() { s.restartGroup(0) })
		s.waitUntilSettled()
		s.decideAll(certificateX)
		s.isOperatorAbsent = true
		s.crashAllNodes()
		s.nodes[0].replaceDisk(booted[0])
		s.startAllNodes()
		s.runFor(maxOutageDuration)
		expectKnownIssue(s.countRestoreRequests() >= s.layout.BlockingCount())
		s.requireHold(s.nodes, certificateY)
		s.restoreGroup(0)
	})
}

// Node 0 has a new log, so its peers' cursors are void. Only the summaries of its old records are lost here.
// The group decides, but is not ready.
func TestKnownIssueColdStartThatNeedsASalvagedOwnerComparesItsWholeLog(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.acceptManyKeys()
		s.runFor(longWait)
		s.dropPackets(hasType[*wire.Report])
		n := s.nodes[0]
		salvaged := n.current.removeRecords(func(key storage.Key) bool { return key.Round == certificateX.key.Round+manyKeyCount })
		salvaged.origin = storage.OriginSalvaged
		n.restartFrom(salvaged)
		s.waitForRecovery(n)
		s.dropPackets(matchSender(n), func(p *packet) bool {
			reply, isReply := p.message.(*wire.ScanReply)
			return isReply && len(reply.Summaries) > 0 && reply.Summaries[0].Position < salvaged.end/2
		})
		s.crashAllNodes()
		for _, owner := range s.nodes[:4] {
			owner.start()
		}
		s.runFor(2 * maxOutageDuration)
		s.requireReason(s.submitTo(buildXAt(certificateX.key.Round+1), s.nodes[:4]...), certificate.ReasonQuorumMet)
		expectKnownIssue(!slices.ContainsFunc(s.nodes[1:4], func(owner *node) bool { return owner.findVoter() != nil }))
	})
}

// One silent owner and one stale owner are within the fault model, so the log must grow without a restore.
func TestKnownIssueTwoValuesOfOneBallotStopTheRegistry(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		backup := s.nodes[3].current.image
		s.splitBallot(4, 6)
		s.nodes[3].replaceData(backup)
		s.nodes[3].start()
		expectKnownIssue(!s.growsAfterRecovery())
		s.restoreGroup(0)
	})
}

// Only node 5 endorses certificateX, so its mark must become void. It does if nodes 3 and 4 get the proof against a signer before they copy the mark.
func TestKnownIssueMinorityMarkThatRecoveriesCopyStaysListed(t *testing.T) {
	for name, hasRestarts := range map[string]bool{"all owners run": false, "two owners restart": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				s.isolateNodes(s.nodes[5])
				if hasRestarts {
					s.nodes[3].crash()
					s.nodes[4].crash()
				}
				s.submitUnloggedProof()
				s.endorseAt(certificateX, s.nodes[5])
				s.repairMesh()
				s.runFor(2 * maxOutageDuration)
				result := s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictRefuse)
				if isListed := len(result.PossiblyAcceptedDigests) > 0; hasRestarts {
					expectKnownIssue(isListed)
				} else if isListed {
					t.Fatalf("the result is %+v, expected no possibly accepted digest", result)
				}
			})
		})
	}
}
