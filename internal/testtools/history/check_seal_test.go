package history

import (
	"math"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func (s step) withSeal() step {
	return s.withRefusal(0).withChange(func(s *step) { s.Reason = certificate.ReasonSealed })
}

func (s step) withIncompleteHistory() step { s.HistoryIncomplete = true; return s }
func (s step) withRound(round uint64) step { s.Round = round; return s }

func TestCheckSeals(t *testing.T) {
	seal := Seal{Start: 20 * time.Millisecond, End: 30 * time.Millisecond, ThroughRound: 5}
	prune, otherGroupRestore, unconfirmed := seal, seal, seal
	prune.ErasedGroups, otherGroupRestore.ErasedGroups, unconfirmed.End = []topology.GroupID{0}, []topology.GroupID{1}, math.MaxInt64
	before, during, after := sendRequest(11, 19, 0, low), sendRequest(21, 29, 0, low), sendRequest(31, 40, 0, low)
	for name, test := range map[string]struct {
		seal     Seal
		step     step
		expected []Rule
	}{
		"refused during the seal":           {seal: seal, step: during.withSeal().withListed(1)},
		"accepted during the seal":          {seal: seal, step: during.withAcceptance(0)},
		"accepted after an unconfirmed":     {seal: unconfirmed, step: after.withAcceptance(0)},
		"accepted above the range":          {seal: seal, step: after.withAcceptance(0).withRound(6)},
		"accepted in another committee":     {seal: seal, step: after.withAcceptance(0).withCommittee(otherCommittee)},
		"sealed conflict is not recorded":   {seal: seal, step: sendRequest(31, 40, 1, high).withSeal().withListed(1)},
		"pruned":                            {seal: prune, step: after.withSeal().withIncompleteHistory()},
		"sealed by another group's restore": {seal: otherGroupRestore, step: after.withSeal().withListed(1)},

		"accepted after the seal":        {seal, after.withAcceptance(0), []Rule{RuleIgnoredSeal}},
		"accepted at the range's end":    {seal, after.withAcceptance(0).withRound(5), []Rule{RuleIgnoredSeal}},
		"refused for another reason":     {seal, sendRequest(31, 40, 0, 1).withRefusal(0).withListed(1), []Rule{RuleIgnoredSeal}},
		"refused before the seal":        {seal, before.withSeal().withListed(1), []Rule{RuleFalseRefusal}},
		"refused above the range":        {prune, after.withSeal().withIncompleteHistory().withRound(6), []Rule{RuleFalseRefusal}},
		"seal hides an acceptance":       {seal, after.withSeal(), []Rule{RuleMissingDigest}},
		"wrong weight in a sealed range": {seal, after.withSeal().withListed(1).withChange(func(s *step) { s.Weight++ }), []Rule{RuleSameVerdict}},
		"incomplete without a prune":     {seal, after.withSeal().withIncompleteHistory(), []Rule{RuleHistoryIncomplete}},
		"incomplete in an intact group":  {otherGroupRestore, after.withSeal().withIncompleteHistory(), []Rule{RuleHistoryIncomplete}},
		"complete after a prune":         {prune, after.withSeal().withListed(1), []Rule{RuleHistoryIncomplete}},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(acceptedX, test.step)
			history.RecordsSeals, history.Seals = true, []Seal{test.seal}
			assertBrokenRules(t, test.expected, history)
		})
	}
}

func TestCheckAllowsUnrecordedSealsOnlyBesideARestore(t *testing.T) {
	sealed := sendRequest(20, 30, 0, low).withSeal()
	assertBrokenRules(t, []Rule{RuleFalseRefusal}, newHistory(sealed))
	assertBrokenRules(t, nil, newHistory(sealed, sealed.withRound(1).withIncompleteHistory()))
}

func TestCheckStagesReportsTheViolationsOfEveryStage(t *testing.T) {
	report := CheckStages([]*History{newHistory(acceptedX, refusedY.withListed(0)), newHistory(acceptedX), newHistory(acceptedX.withRefusal(0))})
	if report.OperationCount != 4 || report.AcceptedCount != 2 || report.MissingShardCount != 0 ||
		report.ViolationCount != 2 || report.ViolationsByRule[RuleMissingDigest] != 1 || report.ViolationsByRule[RuleFalseRefusal] != 1 {
		t.Errorf("expected 4 operations, 2 acceptances and one violation each in the first and the last stage:\n%s", report)
	}
}
