package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

type testIssuer struct {
	*Issuer
	now time.Time
	// granted has the holders of the credits that the test has not returned, oldest first.
	granted []testHolder
}

type testHolder struct {
	issuer *testIssuer
	index  int
}

func (h testHolder) SendCredit(clientwire.Credit) { h.issuer.granted = append(h.issuer.granted, h) }

// newTestIssuer returns an issuer that holderCount identities have asked for a credit.
func newTestIssuer(holderCount int) *testIssuer {
	i := &testIssuer{Issuer: newTestQueue().NewIssuer(), now: start}
	for index := range holderCount {
		i.request(testHolder{i, index}, clientwire.CreditRequest{NeedsCredit: true})
	}
	return i
}

func (i *testIssuer) request(holder testHolder, request clientwire.CreditRequest) {
	i.HandleRequest(i.now, holder, fmt.Sprint(holder.index), &request)
}

// returnCredits returns the oldest credit count times, asks for the next, and lists the holders.
func (i *testIssuer) returnCredits(count int, queueTime time.Duration) (indexes []int) {
	for range count {
		holder := i.granted[0]
		i.granted, indexes = i.granted[1:], append(indexes, holder.index)
		i.request(holder, clientwire.CreditRequest{NeedsCredit: true, HasLoad: true, QueueTime: queueTime})
	}
	return indexes
}

func TestCreditsGoInRoundRobinAndFollowTheQueueTime(t *testing.T) {
	i := newTestIssuer(100)
	require.Equal(t, "the initial number of credits", len(i.granted), initialCreditLimit)
	for position, index := range i.returnCredits(200, 0) {
		require.Equal(t, "the holder", index, position%100)
	}
	require.Equal(t, "the credits without a queue", len(i.granted), initialCreditLimit+200*creditIncrease)
	i.returnCredits(100, time.Second)
	require.Equal(t, "the credits with a long queue", len(i.granted), minCreditLimit)
	require.Equal(t, "whether the owner reports congestion", i.shares.getFairGap(i.now) > 0, true)
}

func TestHoldersThatKeepTheirCreditsDelayOthersOnlyBriefly(t *testing.T) {
	i := newTestIssuer(1000)
	for range 8 {
		i.now = i.now.Add(leaseFactor * minLease)
		i.Tick(i.now)
	}
	require.Equal(t, "the issued credits", len(i.granted), 1000)
	i.Tick(i.now.Add(maxCreditWait))
	require.Equal(t, "the state after the last lease", []int{len(i.byHolder), len(i.stateCounts), int(i.limit)}, []int{0, 0, initialCreditLimit})
}

func TestOneIdentityHasABoundedNumberOfCreditRequests(t *testing.T) {
	i := newTestIssuer(0)
	for index := range 1000 {
		i.HandleRequest(i.now, testHolder{i, index}, "greedy", &clientwire.CreditRequest{NeedsCredit: true})
	}
	require.Equal(t, "the requests and credits", len(i.byHolder), maxCreditsPerIdentity)
}

func TestCanceledRequestGetsNoCredit(t *testing.T) {
	i := newTestIssuer(initialCreditLimit + 2)
	i.request(testHolder{i, initialCreditLimit}, clientwire.CreditRequest{})
	i.request(testHolder{i, 0}, clientwire.CreditRequest{})
	require.Equal(t, "the holder of the next credit", i.granted[initialCreditLimit].index, initialCreditLimit+1)
}
