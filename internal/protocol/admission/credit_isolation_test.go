package admission

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// One identity sends only credit requests. It returns each credit before its lease ends, with a false queue time.
func TestCreditRequestsOfOneIdentityDoNotPaceAnotherAtAnIdleOwner(t *testing.T) {
	const step, otherIndex = 10 * time.Millisecond, -1
	i, grantTimes := newTestIssuer(0), map[testHolder]time.Time{}
	advance := func() (hasOtherCredit bool) {
		i.now = i.now.Add(step)
		i.Tick(i.now)
		for _, holder := range i.granted {
			grantTimes[holder], hasOtherCredit = i.now, hasOtherCredit || holder.index == otherIndex
		}
		i.granted = nil
		for index := range maxCreditsPerIdentity {
			holder := testHolder{i, index}
			if grantTime, isGranted := grantTimes[holder]; isGranted && i.now.Sub(grantTime) >= 2*i.meanDuration || i.byHolder[holder] == nil {
				delete(grantTimes, holder)
				i.HandleRequest(i.now, holder, "greedy", &clientwire.CreditRequest{NeedsCredit: true, HasLoad: true, QueueTime: time.Second})
			}
		}
		return hasOtherCredit
	}
	for range 20 * time.Second / step {
		advance()
	}
	if gap := i.shares.getFairGap(i.now); gap > 0 {
		t.Errorf("an owner without requests reports a fair gap of %v, expected 0", gap)
	}
	requestTime := i.now
	i.request(testHolder{i, otherIndex}, clientwire.CreditRequest{NeedsCredit: true})
	for !advance() && i.now.Sub(requestTime) < maxCreditWait {
	}
	if waitTime := i.now.Sub(requestTime); waitTime > minLease {
		t.Errorf("another identity has waited %v for a credit, expected at most %v", waitTime, minLease)
	}
}
