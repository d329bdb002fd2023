package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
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
		page, err := p.verifier.GetStore().Scan(nil, storage.Selection{locator.SpanSpaces(0, host.FirstMetadataSpace-1)}, 0, p.verifier.GetDurableEnd(), 2*keyCount)
		if err != nil || len(page.Summaries) > maxRecordCount {
			s.t.Fatalf("%d sealed keys left %d records and error %v, expected at most %d records", keyCount, len(page.Summaries), err, maxRecordCount)
		}
		// A known key still reports its acceptance, and still yields evidence.
		if listed := s.requireReason(p.submit(certificateY), certificate.ReasonSealed).PossiblyAcceptedDigests; len(listed) != 1 {
			s.t.Fatalf("the refusal of the accepted key lists %v, expected its digest", listed)
		}
		s.expectQuarantined(certificateX.valid & certificateY.valid)
	})
}
