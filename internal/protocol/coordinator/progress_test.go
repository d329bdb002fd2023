package coordinator

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func TestResendSkipsOnlyOwnersThatAnswerEarlierMerges(t *testing.T) {
	const slot, unansweredID = 1, 10
	now := time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		name     string
		replies  []wire.RequestID
		age      time.Duration
		expected bool
	}{
		{"slow owner", []wire.RequestID{8, 9}, 0, true},
		{"no reply", nil, 0, false},
		{"stopped owner", []wire.RequestID{9}, resendInterval, false},
		{"lost merge", []wire.RequestID{11}, 0, false},
		{"reply to the resend of another lost merge", []wire.RequestID{11, 9}, 0, false},
		{"reply to an earlier start", []wire.RequestID{1000, 9}, 0, true},
	} {
		progress := mergeProgress{lastSentID: 11}
		for _, id := range test.replies {
			progress.recordReply(slot, id, now.Add(-test.age))
		}
		if isBehind := progress.getBehind(unansweredID, now).Has(slot); isBehind != test.expected {
			t.Errorf("%s: isBehind is %t, expected %t", test.name, isBehind, test.expected)
		}
	}
}
