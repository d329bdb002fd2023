package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// expectKnownIssue marks an expected failure: the scenario fails once its bug no longer shows.
func expectKnownIssue(isShown bool) {
	if !isShown {
		reportViolation("the known issues", "the bug no longer shows; remove this known issue from README.md, and invert its test")
	}
}

func TestKnownIssueUnattributedDamageForcesARestore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.runFor(longWait)
		s.crashAllNodes()
		for _, n := range s.nodes[:3] {
			salvaged := n.current.image
			salvaged.origin = storage.OriginSalvaged
			n.replaceDisk(salvaged)
		}
		s.startAllNodes()
		s.runFor(10 * longWait)
		expectKnownIssue(s.nodes[0].findProcess(0).verifier.Recovery.GetStatus().NeedsRestore)
		s.restoreGroup(0)
	})
}

func TestKnownIssueColdStartAfterASalvageComparesTheWholeLog(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.acceptManyKeys()
		s.dropPackets(hasType[*wire.Report])
		n := s.nodes[0]
		salvaged := n.current.removeRecords(func(key storage.Key) bool { return key.Round == certificateX.key.Round+manyKeyCount })
		salvaged.origin = storage.OriginSalvaged
		n.restartFrom(salvaged)
		s.waitForRecovery(n)
		comparedCount := 0
		s.network.onSend = func(p *packet) {
			if reply, isReply := p.message.(*wire.ScanReply); isReply && p.from.node == n && p.to.Node == 1 {
				comparedCount += len(reply.Summaries)
			}
		}
		s.restartGroup(0)
		expectKnownIssue(comparedCount >= manyKeyCount)
	})
}

func TestKnownIssueNodeAdmitsARevokedKeyUntilTheBookArrives(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		partition, p := s.isolateNodes(s.nodes[3:]...), s.nodes[3].getProcess()
		s.installAddressBook(s.nodes[4].revokeKeys(), s.nodes[:3]...)
		s.runFor(longWait)
		p.runEvent(func() { expectKnownIssue(p.verifier.AdmitPeer(host.Peer{Node: 4}, 0)) })
		s.network.removeFilter(partition)
		s.nodes[4].replaceKeys(true)
	})
}
