package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// expectKnownIssue marks an expected failure: the scenario fails once its bug no longer shows.
func expectKnownIssue(isShown bool) {
	if !isShown {
		reportViolation("the known issues", "the bug no longer shows; remove this known issue from README.md, and invert its test")
	}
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
