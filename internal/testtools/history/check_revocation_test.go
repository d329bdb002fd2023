package history

import (
	"bytes"
	"testing"
	"time"
)

func (s step) withRevocation() step {
	s.Revoked, s.Quarantined = s.Quarantined, 0
	return s
}

func TestCheckRevocations(t *testing.T) {
	before, during, after := sendRequest(0, 10, 0, low), sendRequest(25, 40, 0, low), sendRequest(50, 60, 0, low).withCommittee(otherCommittee)
	clone := sendRequest(50, 60, 0, 1).withCommittee(cloneCommittee)
	stored := []Revocation{{Start: 20 * time.Millisecond, End: 30 * time.Millisecond, IsStored: true}}
	unconfirmed := []Revocation{{Start: 20 * time.Millisecond, End: 30 * time.Millisecond}}
	for name, test := range map[string]struct {
		revocations []Revocation
		steps       []step
		expected    []Rule
	}{
		"handled correctly":               {stored, []step{before.withAcceptance(0), during.withAcceptance(0), after.withRefusal(1).withRevocation()}, nil},
		"shown as pending":                {stored, []step{after.withRefusal(1).withPendingEvidence()}, nil},
		"descendant shown as revoked":     {stored, []step{clone.withRefusal(1).withRevocation()}, nil},
		"counted after a failed command":  {unconfirmed, []step{after.withAcceptance(0)}, nil},
		"counted after the command":       {stored, []step{after.withAcceptance(0)}, []Rule{RuleQuarantine}},
		"counted after a response":        {unconfirmed, []step{during.withRefusal(1).withRevocation(), after.withAcceptance(0)}, []Rule{RuleQuarantine}},
		"descendant counted":              {stored, []step{clone.withRefusal(0)}, []Rule{RuleSameVerdict}},
		"revoked before the command":      {stored, []step{before.withRefusal(1).withRevocation()}, []Rule{RuleFalseEvidence}},
		"revoked without a command":       {nil, []step{after.withRefusal(1).withRevocation()}, []Rule{RuleFalseEvidence}},
		"another signer shown as revoked": {stored, []step{after.withRefusal(0b11).withRevocation()}, []Rule{RuleFalseEvidence}},
		"quarantined without a conflict":  {stored, []step{after.withRefusal(1)}, []Rule{RuleFalseEvidence}},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(test.steps...)
			history.RecordsSeals, history.Revocations = true, test.revocations
			assertBrokenRules(t, test.expected, history)
		})
	}
}

func TestReadTakesTheFirstFormat(t *testing.T) {
	// The only operation is the last in its block, so its last byte, Revoked, precedes the final length.
	expected := newHistory(acceptedX)
	encoded := bytes.Replace(encodeHistory(t, expected), []byte(formatLine), []byte(firstFormatLine), 1)
	encoded[len(formatLine)+bytes.IndexByte(encoded[len(formatLine):], '\n')+4]--
	actual, err := Read(bytes.NewReader(encoded[:len(encoded)-1]))
	if err != nil || actual.Operations[0] != expected.Operations[0] {
		t.Fatalf("Read returned %+v with error %v, expected the operation %+v", actual, err, expected.Operations[0])
	}
}
