package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func TestSealedKeysAreRefusedBeyondTheirWriteQuota(t *testing.T) {
	runScenario(t, 1, 1, func(s *scenario) {
		const keyCount, maxRecordCount = 2500, 1500
		p := s.nodes[0].getProcess()
		s.expectVerdict(p.submit(certificateX), certificate.VerdictAccept)
		s.applyUpdate(&registry.Update{Seals: buildPruneUpdate(registry.AllRounds).Seals})
		sealed := certificateY
		for range keyCount / 100 {
			var calls []*call
			for range 100 {
				sealed.key.Round++
				calls = append(calls, p.submit(sealed))
			}
			for _, c := range calls {
				s.requireReason(c, certificate.ReasonSealed)
			}
		}
		records, _, err := host.ScanRecords(p.verifier.Store, []storage.Summary{}, 0, p.verifier.GetDurableEnd(), 2*keyCount)
		if err != nil || len(records) > maxRecordCount {
			s.t.Fatalf("%d sealed keys left %d records and error %v, expected at most %d records", keyCount, len(records), err, maxRecordCount)
		}
		// A known key still reports its acceptance, and still yields evidence.
		if listed := s.requireReason(p.submit(certificateY), certificate.ReasonSealed).PossiblyAcceptedDigests; len(listed) != 1 {
			s.t.Fatalf("the refusal of the accepted key lists %v, expected its digest", listed)
		}
		s.expectQuarantined(certificateX.valid & certificateY.valid)
	})
}

func TestTwelveIdentitiesCannotExhaustAKey(t *testing.T) {
	for name, isDispatched := range map[string]bool{"queued flood": false, "dispatched flood": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				p := s.nodes[0].getProcess()
				submitAs := func(identity string) *call {
					c := s.beginCall(p, certificateX)
					p.verifier.Coordinator.Verify(&coordinator.Request{Certificate: certificateX.buildCertificate(), Client: identity, Responder: c})
					return c
				}
				submitFlood := func() {
					for index := range 12 * 32 {
						submitAs(fmt.Sprint("flooder-", index/32))
					}
				}
				replies := s.holdPackets(hasType[*wire.MergeReply])
				if isDispatched {
					p.runEvent(submitFlood)
					s.runFor(shortWait)
				}
				var calls []*call
				p.runEvent(func() {
					submitFlood()
					for index := range 100 {
						calls = append(calls, submitAs(fmt.Sprint("client-", index)))
					}
				})
				s.runFor(shortWait)
				s.releasePackets(replies)
				for _, c := range calls {
					s.requireReason(c, certificate.ReasonQuorumMet)
				}
			})
		})
	}
}

func TestSprayOfForgeriesHidesNoEvidence(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		sprayer, honest := s.addConnectedService(serviceConfig{}), s.addConnectedService(serviceConfig{})
		sprayer.identity = "sprayer"
		forgery := submission{key: scenarioKey, digest: buildDigest(3), forged: certificateX.valid}
		var calls []*call
		var conflicting *call
		for index := range 100 {
			for range 10 {
				calls = append(calls, sprayer.submitOnce(forgery))
			}
			if s.runFor(2 * time.Millisecond); index == 80 {
				s.expectVerdict(sprayer.submitOnce(s.moveToUnusedRound(certificateX)), certificate.VerdictAccept)
				conflicting = honest.submitOnce(certificateY)
			}
		}
		s.expectVerdict(conflicting, certificate.VerdictRefuse)
		s.expectQuarantined(certificateX.valid & certificateY.valid)
		if refusalCount := len(slices.DeleteFunc(calls, func(c *call) bool { return c.result.Verdict != certificate.VerdictRefuse })); refusalCount > 400 {
			s.t.Errorf("%d of 1,000 forgeries were checked, expected at most 400", refusalCount)
		}
	})
}
