package simulation

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Two majorities of five may share only the liar, which is the documented limit of P1.
// Two majorities of six also share an honest owner.
func TestOneLiarDefeatsP1OnlyIfMajoritiesShareOneOwner(t *testing.T) {
	for replicas, isSecondAccepted := range map[int]bool{5: true, 6: false} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				first, second := s.addConnectedService(serviceConfig{}), s.addConnectedService(serviceConfig{})
				s.liars = &liars{mesh: s.mesh, nodes: s.nodes[2:3], lies: falseVotes}
				s.dropPackets() // no peer message arrives
				first.addCut(cut{nodes: s.nodes[s.layout.Majority():]})
				second.addCut(cut{nodes: s.nodes[:replicas-s.layout.Majority()]})
				s.requireReason(first.submitOnce(certificateX), certificate.ReasonQuorumMet)
				if result := s.waitForResult(second.submitOnce(certificateY)); (result.Verdict == certificate.VerdictAccept) != isSecondAccepted {
					reportViolation("P1", "the second digest has the verdict %s, expected acceptance to be %t", result.Verdict, isSecondAccepted)
				}
			})
		})
	}
}

func TestForgedMergeCausesNoRefusal(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client, liar := s.addConnectedService(serviceConfig{}), s.nodes[0].getProcess()
		liar.runEvent(func() {
			v := liar.verifier
			epoch := v.Registry.FindEpoch(scenarioKey.Committee, scenarioKey.Epoch)
			forged := record.StatementSet{
				Digest: certificateY.digest, Members: bitset.Only(len(epoch.Members)) - 1, Signatures: make([]byte, len(epoch.Members)*ed25519.SignatureSize),
			}
			v.Broadcast(v.Group, 0, &wire.Merge{
				Dependency: v.DependOn(epoch.Version), ID: v.NewRequestID(), Key: storage.Key{Space: epoch.ID, Round: scenarioKey.Round}, Statements: forged,
			})
		})
		s.runFor(shortWait)
		s.requireReason(client.submit(certificateX), certificate.ReasonNoMajority)
		s.requireReason(s.nodes[1].getProcess().submit(certificateX), certificate.ReasonNoMajority)
		s.applyUpdate(buildPruneUpdate(scenarioKey.Round)) // a record with a false conflict never settles
		s.expectQuarantined(0)
	})
}
