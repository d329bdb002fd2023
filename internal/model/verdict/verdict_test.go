package verdict_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// newFacts describes round 1 of six members with a threshold of 4. Members 0 and
// 1 are clones, and round 0 is sealed.
func newFacts(t *testing.T) *verdict.Facts {
	t.Helper()
	members := []string{"a", "b", "c", "d", "e", "f"}
	update := &registry.Update{
		Committees: []registry.Committee{{Name: "usd", Threshold: 4, Members: members}},
		Seals:      []registry.Range{{Committee: "usd"}},
	}
	for index, id := range members {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: id, PublicKey: certificate.PublicKey{1, byte(index)}})
	}
	update.Lineage[0].Parents, update.Lineage[1].Parents = []string{"image"}, []string{"image"}
	update.Lineage = append(update.Lineage, registry.Declaration{ID: "image"})

	signer := authority.Signer{Mesh: "local", PrivateKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	state := registry.NewState(registry.Genesis{Anchor: signer.Anchor(), Replicas: 1, GroupCount: 1})
	if err := state.Append(codec.Append(nil, &registry.Entry{Updates: []authority.Signed{signer.Sign(update)}})); err != nil {
		t.Fatal(err)
	}
	epoch := state.FindEpoch("usd", 0)
	return &verdict.Facts{Epoch: epoch, Relations: state.Signers.Resolve(epoch), Round: 1}
}

func TestEvaluate(t *testing.T) {
	const accept, refuse, hold = certificate.VerdictAccept, certificate.VerdictRefuse, certificate.VerdictHold
	for name, test := range map[string]struct {
		round                                 uint64
		valid, accused, conflicting, unlogged bitset.Set
		verdict                               certificate.Verdict
		reason                                certificate.Reason
		counted                               bitset.Set
	}{
		"at the threshold":         {1, 0b111100, 0, 0, 0, accept, certificate.ReasonQuorumMet, 0b111100},
		"sealed":                   {0, 0b111100, 0, 0, 0, refuse, certificate.ReasonSealed, 0b111100},
		"clones count once":        {1, 0b001111, 0, 0, 0, refuse, certificate.ReasonBelowThreshold, 0b001101},
		"an accused clone":         {1, 0b011111, 0b1, 0, 0, accept, certificate.ReasonQuorumMet, 0b011110},
		"a conflict on this key":   {1, 0b111100, 0, 0b100, 0b100, refuse, certificate.ReasonBelowThreshold, 0b111000},
		"a deciding unlogged":      {1, 0b111100, 0, 0, 0b100, hold, certificate.ReasonEvidencePending, 0b111000},
		"unlogged above threshold": {1, 0b111110, 0, 0, 0b100, accept, certificate.ReasonQuorumMet, 0b111010},
		"unlogged below threshold": {1, 0b011100, 0, 0, 0b100, refuse, certificate.ReasonBelowThreshold, 0b011000},
	} {
		facts := newFacts(t)
		facts.Round, facts.Valid, facts.Epoch.Accused = test.round, test.valid, test.accused
		facts.Conflicting, facts.Unlogged = test.conflicting, test.unlogged
		expected := verdict.Decision{Verdict: test.verdict, Reason: test.reason, Counted: test.counted}
		if actual := verdict.Evaluate(facts); actual != expected {
			t.Errorf("%s: decision is %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestDescribeMemberTestsEvidenceBeforeSignature(t *testing.T) {
	facts := newFacts(t)
	facts.Valid, facts.Epoch.Accused, facts.Epoch.Quarantined, facts.Conflicting = 0b010011, 0b001100, 0b000100, 0b010000
	for index, expected := range []string{"counted ", "shared_lineage image", "quarantined ", "evidence_pending ", "evidence_pending ", "invalid_signature "} {
		signer := facts.DescribeMember(index, verdict.Evaluate(facts))
		if actual := signer.Status.String() + " " + signer.SharedAncestor; actual != expected {
			t.Errorf("status and ancestor of member %d are %q, expected %q", index, actual, expected)
		}
	}
}
