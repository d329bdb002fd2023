package history

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

const (
	low     Members = 0b00001111111
	high    Members = 0b11111110000
	overlap         = low & high

	otherCommittee = 1 // has the same members as committee 0
	cloneCommittee = 2 // its members have one parent
)

func deriveTestKey(signer int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(signer)}, ed25519.SeedSize))
}

// step builds an operation. Times are in milliseconds.
type step struct{ Operation }

func newHistory(steps ...step) *History {
	h := &History{Mesh: "test", ShardCount: 1, Replicas: 5, GroupCount: 2, Origin: time.Unix(1e9, 0).UTC(), Duration: time.Second}
	var signers, clones []int
	for index := range 11 {
		h.Lineage = append(h.Lineage, Declaration{ID: fmt.Sprint("signer-", index), PublicKey: deriveTestKey(index)[32:]})
		signers, clones = append(signers, index), append(clones, 11+index)
	}
	for range clones {
		h.Lineage = append(h.Lineage, Declaration{ID: "clone", Parents: []int{0}})
	}
	h.Committees = []Committee{{"first", 1, 7, signers}, {"other", 1, 7, signers}, {"clones", 1, 7, clones}}
	for _, s := range steps {
		h.Operations = append(h.Operations, s.Operation)
	}
	return h
}

func sendRequest(start, end time.Duration, digest DigestID, valid Members) step {
	const unit = time.Millisecond
	return step{Operation{Scheduled: start * unit, Start: start * unit, End: end * unit, Digest: digest, Valid: valid}}
}

func (s step) withCommittee(committee uint32) step { s.Committee = committee; return s }
func (s step) withListed(digests DigestSet) step   { s.PossiblyAccepted = digests; return s }
func (s step) withChange(change func(*step)) step  { change(&s); return s }

func (s step) withAcceptance(quarantined Members) step {
	counted := s.Valid &^ quarantined
	s.Answer = Answer{Verdict: certificate.VerdictAccept, Threshold: 7, Weight: uint8(counted.Count()), Counted: counted, Quarantined: quarantined}
	return s
}

func (s step) withRefusal(quarantined Members) step {
	return s.withAcceptance(quarantined).withChange(func(s *step) { s.Verdict = certificate.VerdictRefuse })
}

func (s step) withPendingEvidence() step {
	s.EvidencePending, s.Quarantined = s.Quarantined, 0
	return s
}

var (
	acceptedX = sendRequest(0, 10, 0, low).withAcceptance(0)
	refusedY  = sendRequest(20, 30, 1, high).withRefusal(overlap).withListed(1)
)

func assertBrokenRules(t *testing.T, expected []Rule, histories ...*History) {
	t.Helper()
	report, err := Check(histories, Options{ClockSkew: 50 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	if actual := slices.Sorted(maps.Keys(report.ViolationsByRule)); !slices.Equal(actual, expected) {
		t.Errorf("broken rules are %v, expected %v\n%s", actual, expected, report)
	}
}

func TestCheckOperations(t *testing.T) {
	lateProbe := sendRequest(40, 50, 0, low).withCommittee(otherCommittee)
	for name, test := range map[string]struct {
		steps    []step
		expected []Rule
	}{
		"equivocation handled correctly": {steps: []step{
			acceptedX, refusedY, lateProbe.withRefusal(overlap), sendRequest(40, 50, 0, low).withRefusal(overlap).withListed(1),
		}},
		"race with two refusals": {steps: []step{acceptedX.withRefusal(overlap), sendRequest(5, 10, 1, high).withRefusal(overlap).withListed(3)}},
		"acceptance concurrent with the quarantine": {steps: []step{
			acceptedX, refusedY, sendRequest(29, 90, 0, low).withCommittee(otherCommittee).withAcceptance(0),
		}},
		"acceptance while evidence is pending": {steps: []step{acceptedX, refusedY.withPendingEvidence(), lateProbe.withAcceptance(0)}},
		"abandoned attempts take effect late": {steps: []step{
			sendRequest(0, 1, 1, high), sendRequest(2, 3, 0, low).withAcceptance(0), lateProbe.withRefusal(overlap),
		}},
		"refusal concurrent with the acceptance lists nothing": {steps: []step{acceptedX, sendRequest(9, 20, 0, 1).withRefusal(0)}},
		"more signatures succeed after a refusal":              {steps: []step{sendRequest(0, 1, 0, low>>1).withRefusal(0), sendRequest(2, 3, 0, low).withAcceptance(0)}},
		"restored key": {steps: []step{acceptedX, sendRequest(20, 30, 0, low).withRefusal(0).withChange(func(s *step) {
			s.Reason, s.HistoryIncomplete = certificate.ReasonSealed, true
		})}},

		"second acceptance withheld":      {[]step{acceptedX, sendRequest(20, 30, 1, high).withChange(func(s *step) { s.Verdict, s.Reason = certificate.VerdictHold, certificate.ReasonRollbackDetected })}, []Rule{RuleSingleAcceptance}},
		"two digests accepted":            {[]step{acceptedX, refusedY.withAcceptance(0)}, []Rule{RuleSingleAcceptance, RuleDurability}},
		"quarantined signer counted":      {[]step{acceptedX, refusedY, lateProbe.withAcceptance(0)}, []Rule{RuleQuarantine}},
		"refusal ignores stored evidence": {[]step{acceptedX, refusedY, sendRequest(40, 50, 0, overlap).withCommittee(otherCommittee).withRefusal(0)}, []Rule{RuleSameVerdict}},
		"wrong weight":                    {[]step{acceptedX.withChange(func(s *step) { s.Weight = 8 })}, []Rule{RuleSameVerdict}},
		"absent member counted":           {[]step{acceptedX.withChange(func(s *step) { s.Counted = high })}, []Rule{RuleSameVerdict}},
		"two clones counted": {[]step{
			sendRequest(0, 1, 0, 3).withCommittee(cloneCommittee).withRefusal(0).withChange(func(s *step) { s.Weight = 1 }),
		}, []Rule{RuleSameVerdict}},
		"forgotten statement decides": {[]step{sendRequest(0, 1, 1, 1).withRefusal(0), sendRequest(2, 3, 0, low).withAcceptance(0)}, []Rule{RuleDurability}},
		"forgotten statement":         {[]step{sendRequest(0, 5, 1, 1).withRefusal(0), sendRequest(2, 3, 0, 1).withRefusal(0)}, []Rule{RuleMissedEquivocation}},
		"six signers accepted":        {[]step{sendRequest(0, 1, 0, low>>1).withAcceptance(0)}, []Rule{RuleFalseAcceptance}},
		"clones accepted":             {[]step{acceptedX.withCommittee(cloneCommittee)}, []Rule{RuleFalseAcceptance}},
		"forgery accepted":            {[]step{acceptedX.withChange(func(s *step) { s.Valid, s.Forged = low&^1, 1 })}, []Rule{RuleFalseAcceptance}},
		"valid certificate refused":   {[]step{acceptedX.withRefusal(0)}, []Rule{RuleFalseRefusal}},
		"refusal reversed": {[]step{
			sendRequest(0, 1, 1, high), acceptedX.withRefusal(overlap).withPendingEvidence(), sendRequest(20, 30, 0, low).withAcceptance(0),
		}, []Rule{RuleReversedRefusal}},
		"honest signer accused":           {[]step{acceptedX, refusedY.withRefusal(overlap | 1<<10).withListed(1)}, []Rule{RuleFalseEvidence}},
		"accused before the equivocation": {[]step{acceptedX.withRefusal(overlap), refusedY}, []Rule{RuleFalseEvidence}},
		"accepted digest not listed":      {[]step{acceptedX, refusedY.withListed(0)}, []Rule{RuleMissingDigest}},
		"digest without a quorum listed":  {[]step{sendRequest(0, 1, 0, 1).withRefusal(0).withListed(1)}, []Rule{RuleImpossibleDigest}},
		"foreign digest listed":           {[]step{acceptedX, refusedY.withListed(1 | ForeignDigest)}, []Rule{RuleImpossibleDigest}},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(test.steps...)
			assertBrokenRules(t, test.expected, history)
			slices.Reverse(history.Operations)
			assertBrokenRules(t, test.expected, history)
		})
	}
}

func TestCheckOutages(t *testing.T) {
	for name, test := range map[string]struct {
		outage   Outage
		expected []Rule
	}{
		"covers the request": {Outage{End: time.Second}, []Rule{RuleMajority}},
		"same verifier":      {Outage{End: time.Second, Verifier: SelectVerifier(2)}, []Rule{RuleMajority}},
		"other verifier":     {outage: Outage{End: time.Second, Verifier: SelectVerifier(3)}},
		"other group":        {outage: Outage{End: time.Second, Group: 1}},
		"at the client":      {outage: Outage{End: time.Second, IsAtClient: true}},
		"starts late":        {outage: Outage{Start: 11 * time.Millisecond, End: time.Second}},
		"ends early":         {outage: Outage{End: 19 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(sendRequest(10, 20, 0, low).withAcceptance(0))
			history.Operations[0].Verifier, history.Outages = SelectVerifier(2), []Outage{test.outage}
			assertBrokenRules(t, test.expected, history)
		})
	}
	history := newHistory(sendRequest(10, 20, 0, low).withAcceptance(0))
	history.Outages = []Outage{{End: time.Second, IsAtClient: true}}
	assertBrokenRules(t, []Rule{RuleMajority}, history)
}

func newStoredProof(signer int) ListedEvidence {
	proof := certificate.Evidence{Mesh: "test", Key: certificate.Key{Committee: "first", Epoch: 1}}
	for index := range proof.Statements {
		signed := certificate.Certificate{Key: proof.Key, HeadDigest: certificate.Digest{byte(index)}}
		signed.Sign(proof.Mesh, deriveTestKey(signer))
		proof.PublicKey = signed.Signatures[0].PublicKey
		proof.Statements[index] = certificate.Statement{HeadDigest: signed.HeadDigest, Signature: signed.Signatures[0].Signature}
	}
	return ListedEvidence{proof, true}
}

func TestCheckListings(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*History, *Listing)
		expected []Rule
	}{
		"complete":             {change: func(*History, *Listing) {}},
		"concurrent and empty": {change: func(_ *History, l *Listing) { l.Start, l.Evidence = 25*time.Millisecond, nil }},
		"proof absent":         {func(_ *History, l *Listing) { l.Evidence = l.Evidence[1:] }, []Rule{RuleLostEvidence}},
		"proof pending again":  {func(_ *History, l *Listing) { l.Evidence[0].Stored = false }, []Rule{RuleLostEvidence}},
		"honest signer":        {func(_ *History, l *Listing) { l.Evidence = append(l.Evidence, newStoredProof(0)) }, []Rule{RuleFalseEvidence}},
		"invalid signature":    {func(_ *History, l *Listing) { l.Evidence[0].Statements[1].Signature[0]++ }, []Rule{RuleFalseEvidence}},
		"one statement twice":  {func(_ *History, l *Listing) { l.Evidence[0].Statements[1] = l.Evidence[0].Statements[0] }, []Rule{RuleFalseEvidence}},
		"only the listing shows stored": {func(h *History, _ *Listing) {
			h.Operations[1] = refusedY.withPendingEvidence().Operation
			h.Operations = append(h.Operations, sendRequest(60, 70, 0, low).withCommittee(otherCommittee).withAcceptance(0).Operation)
		}, []Rule{RuleQuarantine}},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(acceptedX, refusedY)
			history.Listings = []Listing{{40 * time.Millisecond, 50 * time.Millisecond, []ListedEvidence{newStoredProof(4), newStoredProof(5), newStoredProof(6)}}}
			test.change(history, &history.Listings[0])
			assertBrokenRules(t, test.expected, history)
		})
	}
}

// newShards returns an equivocation in shard 0, and probe in shard 1, whose
// origin is delay later.
func newShards(probe step, delay time.Duration) []*History {
	first, second := newHistory(acceptedX, refusedY), newHistory(probe.withCommittee(otherCommittee))
	first.ShardCount, second.ShardCount, second.ShardIndex, second.Origin = 2, 2, 1, first.Origin.Add(delay)
	for index := range overlap.All() {
		first.Lineage[index].Equivocator, second.Lineage[index].Equivocator = true, true
	}
	return []*History{first, second}
}

func TestCheckAllowsForClockSkewBetweenShards(t *testing.T) {
	accusation := acceptedX.withRefusal(overlap)
	assertBrokenRules(t, nil, newShards(acceptedX, 75*time.Millisecond)...)
	assertBrokenRules(t, []Rule{RuleQuarantine}, newShards(acceptedX, 85*time.Millisecond)...)
	assertBrokenRules(t, nil, newShards(accusation, -35*time.Millisecond)...)
	assertBrokenRules(t, []Rule{RuleFalseEvidence}, newShards(accusation, -45*time.Millisecond)...)
}

func TestCheckOfOneShardExcusesOnlyPlannedEquivocators(t *testing.T) {
	assertBrokenRules(t, nil, newShards(acceptedX.withRefusal(overlap), 0)[1])
	assertBrokenRules(t, []Rule{RuleFalseEvidence}, newShards(acceptedX.withRefusal(1), 0)[1])
}

func TestCheckRejectsUnrelatedHistories(t *testing.T) {
	otherRun := newShards(acceptedX, 0)
	otherRun[1].RunID = "other"
	for name, histories := range map[string][]*History{"none": nil, "other run": otherRun, "same shard": {newHistory(), newHistory()}} {
		if _, err := Check(histories, Options{}); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestComputeWeight(t *testing.T) {
	for name, test := range map[string]struct {
		parents  [][]int // of nodes 0, 1, ...; the members are nodes 0 to 2
		expected int
	}{
		"independent":                   {[][]int{{3}, {4}, {}, {}, {}}, 3},
		"first member bridges the rest": {[][]int{{3, 4}, {3}, {4}, {}, {}}, 2},
		"every pair shares an ancestor": {[][]int{{3, 4}, {4, 5}, {3, 5}, {}, {}, {}}, 1},
		"member descends from a member": {[][]int{{}, {3}, {}, {0}}, 2},
		"cycle":                         {[][]int{{3}, {4}, {}, {4}, {3}}, 2},
	} {
		var lineage []Declaration
		for _, parents := range test.parents {
			lineage = append(lineage, Declaration{Parents: parents})
		}
		if weight := findRelations(lineage, Committee{Members: []int{0, 1, 2}}).computeWeight(0b111); weight != test.expected {
			t.Errorf("%s: weight is %d, expected %d", name, weight, test.expected)
		}
	}
}
