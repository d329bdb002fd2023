package history

import (
	"math"
	"testing"
	"time"
)

func (s step) withRevocation() step {
	s.Revoked, s.Quarantined = s.Quarantined, 0
	return s
}

func TestCheckRevocations(t *testing.T) {
	const ms = time.Millisecond
	confirmed, unconfirmed := []Revocation{{Start: 20 * ms, End: 30 * ms}}, []Revocation{{Start: 20 * ms, End: math.MaxInt64}}
	early, concurrent, late := sendRequest(0, 10, 0, low), sendRequest(25, 35, 0, low), sendRequest(40, 50, 0, low).withCommittee(otherCommittee)
	for name, test := range map[string]struct {
		revocations  []Revocation
		isUnrecorded bool
		steps        []step
		expected     []Rule
	}{
		"handled correctly":              {revocations: confirmed, steps: []step{concurrent.withAcceptance(0), late.withRefusal(1).withRevocation()}},
		"pending, and not needed":        {revocations: unconfirmed, steps: []step{sendRequest(25, 35, 0, low|high).withAcceptance(1).withPendingEvidence()}},
		"pending, and not sufficient":    {revocations: unconfirmed, steps: []step{sendRequest(25, 35, 0, 3).withRefusal(1).withPendingEvidence()}},
		"counted, but never confirmed":   {revocations: unconfirmed, steps: []step{late.withAcceptance(0)}},
		"revoked beside the load":        {isUnrecorded: true, steps: []step{late.withRefusal(1).withRevocation()}},
		"counted after the command":      {confirmed, false, []step{late.withAcceptance(0)}, []Rule{RuleQuarantine}},
		"counted after an answer":        {nil, true, []step{concurrent.withRefusal(1).withRevocation(), late.withAcceptance(0)}, []Rule{RuleQuarantine}},
		"refusal ignores the revocation": {confirmed, false, []step{sendRequest(40, 50, 0, 3).withRefusal(0)}, []Rule{RuleSameVerdict}},
		"refused while pending":          {unconfirmed, false, []step{concurrent.withRefusal(1).withPendingEvidence()}, []Rule{RuleFalseRefusal}},
		"revoked before the command":     {confirmed, false, []step{early.withRefusal(1).withRevocation()}, []Rule{RuleFalseEvidence}},
		"another signer revoked":         {confirmed, false, []step{late.withRefusal(3).withRevocation()}, []Rule{RuleFalseEvidence}},
		"quarantined without a conflict": {confirmed, false, []step{late.withRefusal(1)}, []Rule{RuleFalseEvidence}},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(test.steps...)
			history.Revocations, history.RecordsSeals = test.revocations, !test.isUnrecorded
			assertBrokenRules(t, test.expected, history)
		})
	}
}
