package peer

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

func TestCheckAnswers(t *testing.T) {
	const accept, refuse, hold = certificate.VerdictAccept, certificate.VerdictRefuse, certificate.VerdictHold
	type answer struct {
		digest         history.DigestID
		signatureCount int
		verdict        certificate.Verdict
	}
	for name, test := range map[string]struct {
		answers   []answer
		isCorrect bool
	}{
		"first digest wins":           {[]answer{{0, 7, accept}, {1, 7, refuse}, {0, 6, refuse}, {0, 9, accept}}, true},
		"held digest may be stored":   {[]answer{{0, 7, hold}, {1, 7, refuse}}, true},
		"two digests accepted":        {[]answer{{0, 7, accept}, {1, 7, accept}}, false},
		"accepted below threshold":    {[]answer{{0, 6, accept}}, false},
		"uncontested quorum refused":  {[]answer{{0, 7, refuse}}, false},
		"re-check of the key refused": {[]answer{{0, 7, accept}, {0, 8, refuse}}, false},
	} {
		recorded := &history.History{Population: history.Population{Committees: []history.Committee{{Name: "eur", Threshold: 7}}}}
		for _, a := range test.answers {
			recorded.Operations = append(recorded.Operations,
				history.Operation{Digest: a.digest, Valid: 1<<a.signatureCount - 1, Answer: history.Answer{Verdict: a.verdict}})
		}
		if err := checkAnswers(recorded); (err == nil) != test.isCorrect {
			t.Errorf("%s: error is %v, expected a correct history: %t", name, err, test.isCorrect)
		}
	}
}
