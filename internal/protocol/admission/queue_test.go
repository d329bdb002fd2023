package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// testQueue has entries whose value is their request.
type testQueue struct {
	*Queue[Request]
	now       time.Time
	lastRound uint64
}

func newTestQueue() *testQueue {
	return &testQueue{Queue: NewQueue[Request](NewPolicy(Config{})), now: start, lastRound: 1 << 20}
}

// submit pushes the request if it is admitted.
func (q *testQueue) submit(request Request) (*Entry[Request], Decision) {
	e := &Entry[Request]{Value: request}
	decision := q.Admit(q.now, e, &request)
	if decision == Serve {
		q.Push(q.now, e)
	}
	return e, decision
}

// admitRound returns the queued entry, or nil if the request is held.
func (q *testQueue) admitRound(round uint64, client string) *Entry[Request] {
	q.lastRound++
	if e, decision := q.submit(Request{Client: client, Key: Key{Round: round}, AttemptID: q.lastRound}); decision == Serve {
		return e
	}
	return nil
}

func (q *testQueue) newRequest(client string) Request {
	q.lastRound++
	return Request{Client: client, Key: Key{Round: q.lastRound}}
}

func (q *testQueue) admitNewKey(client string) *Entry[Request] {
	return q.admitRound(q.newRequest(client).Key.Round, client)
}

func (q *testQueue) popAll() (served, held []*Entry[Request]) {
	for q.GetLength() > 0 {
		if e, decision := q.Pop(q.now); decision == Serve {
			served = append(served, e)
		} else {
			held = append(held, e)
		}
	}
	return served, held
}

func (q *testQueue) requireServedWithin(t *testing.T, e *Entry[Request], maxIndex int) {
	t.Helper()
	served, _ := q.popAll()
	if index := slices.Index(served, e); index < 0 || index > maxIndex {
		t.Errorf("the request has index %d in the queue, expected 0 to %d", index, maxIndex)
	}
}

// waitForWorkers lets duration pass while all workers are busy.
func (q *testQueue) waitForWorkers(duration time.Duration) {
	q.SetBusy(q.now, true)
	q.now = q.now.Add(duration)
}

func TestFloodedKeyDelaysOtherKeysByOneRequest(t *testing.T) {
	q := newTestQueue()
	for index := range 5000 {
		q.admitRound(0, fmt.Sprint("client-", index%100))
	}
	require.Equal(t, "the open requests of the flood", q.GetOpenCount(), maxPerKey/2)
	for index := range maxPerKey / 2 {
		if q.admitRound(0, fmt.Sprint("another-", index)) == nil {
			t.Fatalf("identity %d without a request for the flooded key is held", index)
		}
	}
	if q.admitRound(0, "last") != nil {
		t.Errorf("the flooded key has %d open requests, expected at most %d", q.GetOpenCount(), maxPerKey)
	}
	q.requireServedWithin(t, q.admitNewKey("client-7"), 1)
}

func TestOneClientCannotFillKey(t *testing.T) {
	q := newTestQueue()
	for range 5000 {
		q.admitRound(0, "greedy")
	}
	require.Equal(t, "the open requests of the first client", q.GetOpenCount(), 1+maxPerKeyAndIdentity)
	require.Equal(t, "whether a second client is admitted", q.admitRound(0, "honest") != nil, true)
}

func TestGreedyClientsLeaveCapacityAndSignatureChecks(t *testing.T) {
	q := newTestQueue()
	for index := range 10 * MaxCertificates {
		q.admitNewKey(fmt.Sprint("greedy-", index%8))
	}
	q.requireServedWithin(t, q.admitNewKey("honest"), 0)
}

func TestClientsThatArriveSequentiallyLeaveCapacity(t *testing.T) {
	q := newTestQueue()
	for index := range 100 {
		for q.admitNewKey(fmt.Sprint("greedy-", index)) != nil {
		}
	}
	// Each greedy client replaces every request that finishes.
	served, _ := q.popAll()
	for _, e := range served {
		q.Release(e)
		q.admitNewKey(e.Value.Client)
	}
	if q.admitNewKey("honest") == nil {
		t.Errorf("a client without open requests is held behind %d requests of others", q.GetOpenCount())
	}
}

func TestClientsThatIgnoreTheLoadAreHeldAtTheLimit(t *testing.T) {
	q := newTestQueue()
	for index := range MaxCertificates {
		if isAdmitted := q.admitNewKey("greedy") != nil; isAdmitted != (index < MaxCertificates/2) {
			t.Fatalf("request %d has isAdmitted %t, expected room for exactly %d", index, isAdmitted, MaxCertificates/2)
		}
	}
	for index := range 10 * MaxCertificates {
		q.admitNewKey(fmt.Sprint("client-", index))
	}
	if count := q.GetOpenCount(); count > MaxCertificates || count < MaxCertificates-10 {
		t.Errorf("%d requests are open, expected just under %d", count, MaxCertificates)
	}
}

func TestBacklogThatAFloodCausedNeitherHoldsNorSlowsAnotherClient(t *testing.T) {
	q := newTestQueue()
	for q.admitNewKey("greedy") != nil {
	}
	q.waitForWorkers(time.Minute)
	for index := range 200 {
		if q.admitNewKey("bystander") == nil {
			t.Fatalf("request %d is held, expected room for 200", index)
		}
	}
	served, held := q.popAll()
	for _, e := range slices.Concat(served, held) {
		if isGreedy := e.Value.Client == "greedy"; !isGreedy && (e.Load.QueueTime > 0 || slices.Contains(held, e)) {
			t.Fatalf("a request of the bystander has load %+v or is held, expected no wait", e.Load)
		} else if isGreedy && e.Load.QueueTime <= targetQueueTime {
			t.Fatalf("a request of the flood has load %+v, expected congestion", e.Load)
		}
	}
}

func TestReleaseFreesAllState(t *testing.T) {
	q := newTestQueue()
	for index := range 1000 {
		q.admitRound(uint64(index%7), fmt.Sprint("client-", index%5))
	}
	served, _ := q.popAll()
	for _, e := range served {
		q.Release(e)
	}
	if q.openCount+len(q.keyCounts)+len(q.repeatCounts)+len(q.light.lists)+len(q.heavy.lists)+int(q.shares.open.used.Load()) != 0 {
		t.Errorf("a queue without requests has state %+v", q.Queue)
	}
}

const backlogLength = 2000

// listHeldRounds returns what an owner holds of a backlog that has waited for age.
func listHeldRounds(now time.Time, age time.Duration, isVote bool, getClient func(round uint64) string) map[uint64]bool {
	q, rounds := newTestQueue(), make(map[uint64]bool)
	q.now = now
	for round := range uint64(backlogLength) {
		q.submit(Request{Client: getClient(round), Key: Key{Round: round}, AttemptID: 7, IsVote: isVote})
	}
	q.waitForWorkers(age)
	_, held := q.popAll()
	for _, e := range held {
		rounds[e.key.Round] = true
	}
	return rounds
}

func spreadOver(clientCount uint64) func(uint64) string {
	return func(round uint64) string { return fmt.Sprint("client-", round%clientCount) }
}

func TestOwnersWithUnequalBacklogsHoldNestedSets(t *testing.T) {
	span := maxHeldQueueTime - minHeldQueueTime
	fewer := listHeldRounds(start, longWaitFactor*(minHeldQueueTime+span/2), true, spreadOver(100))
	more := listHeldRounds(start.Add(time.Hour), longWaitFactor*(minHeldQueueTime+span*3/4), true, spreadOver(100))
	if len(fewer) < backlogLength*2/5 || len(more) > backlogLength*4/5 {
		t.Fatalf("the owners hold %d and %d of %d requests, expected about half and three quarters", len(fewer), len(more), backlogLength)
	}
	for round := range fewer {
		if !more[round] {
			t.Fatalf("round %d is held only by the owner with the shorter backlog", round)
		}
	}
}

func TestBacklogIsKeptIfItIsShortOrHasOneClient(t *testing.T) {
	if count := len(listHeldRounds(start, minHeldQueueTime-1, false, spreadOver(100))) + len(listHeldRounds(start, time.Second, false, spreadOver(1))); count != 0 {
		t.Errorf("%d requests are held, expected none", count)
	}
}

func TestStallHoldsOnlyTheClientsThatCausedTheBacklog(t *testing.T) {
	isLight := func(round uint64) bool { return round%50 == 0 }
	held := listHeldRounds(start, maxHeldQueueTime, false, func(round uint64) string {
		if isLight(round) {
			return "light"
		}
		return fmt.Sprint("bulk-", round%2)
	})
	for round := range held {
		if isLight(round) {
			t.Fatalf("round %d of the light client is held, expected only rounds of the bulk clients", round)
		}
	}
	if len(held) < backlogLength/2 {
		t.Errorf("%d of %d requests are held, expected at least half", len(held), backlogLength)
	}
}

func TestLightClientOvertakesThousandsOfBackloggedOnes(t *testing.T) {
	q := newTestQueue()
	submit := func(client string, isBacklogged, isOptional bool) (*Entry[Request], Decision) {
		request := q.newRequest(client)
		request.IsBacklogged, request.IsOptional = isBacklogged, isOptional
		return q.submit(request)
	}
	for index := range 2000 {
		submit(fmt.Sprint("heavy-", index), true, false)
	}
	q.waitForWorkers(maxOptionalQueueTime)
	_, decision := submit("heavy-0", true, true)
	require.Equal(t, "the decision on a heavy client's optional request", decision, Decline)
	light, _ := submit("light", false, true)
	q.requireServedWithin(t, light, 0)
}

func TestPrecheckedRequestIsDeclinedLaterAmongFewIdentities(t *testing.T) {
	for _, test := range []struct {
		identityCount int
		waitTime      time.Duration
		expected      Decision
	}{
		{16, targetQueueTime, Serve},
		{16, maxPrecheckedOptionalQueueTime, Decline},
		{maxBurstingIdentities + 1, maxOptionalQueueTime, Decline},
	} {
		for _, isBacklogged := range []bool{false, true} {
			q := newTestQueue()
			submit := func(index int, isOptional bool) Decision {
				request := q.newRequest(fmt.Sprint("client-", index))
				request.IsPrechecked, request.IsBacklogged, request.IsOptional = true, isBacklogged, isOptional
				_, decision := q.submit(request)
				return decision
			}
			for index := range test.identityCount {
				submit(index, false)
			}
			q.waitForWorkers(test.waitTime)
			q.Pop(q.now)
			require.Equal(t, fmt.Sprintf("the decision for %+v with isBacklogged %t", test, isBacklogged), submit(0, true), test.expected)
		}
	}
}

func TestClientAboveItsShareIsHeavyWhateverItReports(t *testing.T) {
	q := newTestQueue()
	var fast, slow *Entry[Request]
	serveAll := func() {
		q.waitForWorkers(maxOptionalQueueTime)
		served, _ := q.popAll()
		for _, e := range served {
			q.Release(e)
		}
	}
	// Each step serves a tenth of the 100 other clients.
	for step := range 100 {
		for index := range 10 {
			q.admitNewKey(fmt.Sprint("client-", step%10*10+index))
		}
		if fast = q.admitNewKey("fast"); step%10 == 9 {
			slow = q.admitNewKey("slow")
		}
		serveAll()
	}
	require.Equal(t, "IsHeavy of the clients with ten shares and one", []bool{fast.Load.IsHeavy, slow.Load.IsHeavy}, []bool{true, false})
	q.now = q.now.Add(congestionPeriod)
	require.Equal(t, "the load after the congestion", q.admitNewKey("fast").Load.FairGap, 0)
	served, _ := q.popAll()
	require.Equal(t, "IsHeavy after the congestion", served[0].Load.IsHeavy, false)
}

func TestWaitForACommitIsNoLoad(t *testing.T) {
	q := newTestQueue()
	e := q.admitNewKey("client")
	q.now = q.now.Add(time.Second)
	q.popAll()
	require.Equal(t, "the queue time", e.Load.QueueTime, 0)
}

func TestSprayedKeyServesEachIdentityOncePerPeriod(t *testing.T) {
	for reason, expectedCount := range map[certificate.Reason]int{certificate.ReasonBelowThreshold: sprayRefusalCount + 10, certificate.ReasonQuorumMet: 5000} {
		q := newTestQueue()
		q.admitRound(0, "first")
		q.popAll()
		for range 2 {
			servedCount := 0
			for index := range 5000 {
				if e := q.admitRound(0, fmt.Sprint("sprayer-", index%10)); e != nil {
					q.popAll()
					q.RecordReason(q.now, e, reason)
					q.Release(e)
					servedCount++
				}
			}
			require.Equal(t, "the served requests with "+reason.String(), servedCount, expectedCount)
			require.Equal(t, "whether another identity is admitted", q.admitRound(0, "honest") != nil, true)
			require.Equal(t, "IsHeavy for a sprayer's other key", q.admitNewKey("sprayer-0").Load.IsHeavy, false)
			q.popAll()
			q.now = q.now.Add(sprayPeriod)
		}
	}
}

func TestSprayFromThousandsOfIdentitiesHasABoundedRate(t *testing.T) {
	q, servedCount := newTestQueue(), 0
	q.admitRound(0, "first")
	q.popAll()
	for index := range 10_000 {
		q.now = q.now.Add(sprayPeriod / 1000)
		if e := q.admitRound(0, fmt.Sprint("sprayer-", index)); e != nil {
			q.popAll()
			q.RecordReason(q.now, e, certificate.ReasonBelowThreshold)
			q.Release(e)
			servedCount++
		}
	}
	if maxCount := sprayRefusalCount + turnBurst + 10*ownerTurnRate; servedCount > maxCount || servedCount < maxCount*9/10 {
		t.Errorf("%d requests were served in 10 s, expected just under %d", servedCount, maxCount)
	}
}

func BenchmarkAdmitCertificate(b *testing.B) {
	q, request := NewQueue[int](NewPolicy(Config{})), Request{Client: "client"}
	for e := new(Entry[int]); b.Loop(); *e = (Entry[int]{}) {
		request.Key.Round++
		q.Admit(start, e, &request)
		q.Push(start, e)
		q.Pop(start)
		q.Release(e)
	}
}

func TestShortCongestionEndsSoon(t *testing.T) {
	q := newTestQueue()
	measureFairGap := func(waitTime time.Duration) time.Duration {
		e := q.admitNewKey("client")
		q.waitForWorkers(waitTime)
		q.popAll()
		return e.Load.FairGap
	}
	require.Equal(t, "whether a long wait limits the shares", measureFairGap(2*targetQueueTime) > 0, true)
	q.now = q.now.Add(targetQueueTime)
	require.Equal(t, "the fair gap after targetQueueTime", measureFairGap(0), 0)
}

func TestRetryOfASprayingIdentityGetsItsOwnTurn(t *testing.T) {
	q := newTestQueue()
	q.admitRound(0, "sprayer")
	for q.popAll(); ; {
		e := q.admitRound(0, "sprayer")
		if e == nil {
			break
		}
		q.popAll()
		q.RecordReason(q.now, e, certificate.ReasonBelowThreshold)
		q.Release(e)
	}
	_, first := q.submit(Request{Client: "sprayer", AttemptID: 1, IsRetry: true})
	_, second := q.submit(Request{Client: "sprayer", AttemptID: 2, IsRetry: true})
	require.Equal(t, "the decisions on two retries", []Decision{first, second}, []Decision{Serve, HoldSpray})
}

// countServedForgeries sends 1,000 forgeries a second for 10 s.
func (q *testQueue) countServedForgeries(getClient func(index uint64) string) (servedCount int) {
	for index := range uint64(10_000) {
		q.now = q.now.Add(time.Millisecond)
		e := q.admitNewKey(getClient(index))
		e.GetAccount().RecordActivity(q.now)
		q.popAll()
		if q.AdmitForgery(q.now, e) == Serve {
			servedCount++
		}
		q.Release(e)
	}
	return servedCount
}

func TestForgeriesShareOneRateBesideOtherIdentities(t *testing.T) {
	require.Equal(t, "the served forgeries of a lone identity", newTestQueue().countServedForgeries(spreadOver(1)), 10_000)
	if count, maxCount := newTestQueue().countServedForgeries(spreadOver(100)), 1+forgeryBurst+10*forgeryRate; count > maxCount || count < maxCount*9/10 {
		t.Errorf("%d forgeries of 100 identities were served, expected just under %d", count, maxCount)
	}
}

// Near its capacity an owner is busy for as long as the load lasts, so a hold would be repeated until the call's deadline.
func TestBusyOwnerServesRareForgeries(t *testing.T) {
	q := newTestQueue()
	for range 100 {
		q.policy.GetAccount("bystander").RecordActivity(q.now)
		q.waitForWorkers(2 * maxOptionalQueueTime)
		require.Equal(t, "the decision", q.AdmitForgery(q.now, q.admitNewKey("service")), Serve)
	}
}

func TestHeldForgeriesPauseOnlyTheirIdentity(t *testing.T) {
	q := newTestQueue()
	bystander := q.policy.GetAccount("bystander")
	bystander.RecordActivity(q.now)
	q.waitForWorkers(maxOptionalQueueTime)
	for range forgeryBurst {
		require.Equal(t, "the decision within the burst", q.AdmitForgery(q.now, q.admitNewKey("forger")), Serve)
	}
	for range 100 {
		e := q.admitNewKey("forger")
		require.Equal(t, "the decision beyond the burst", q.AdmitForgery(q.now, e), HoldForgery)
		require.Equal(t, "IsForgeryHeld", e.Load.IsForgeryHeld, true)
	}
	isPaused := func(account *Account) bool { return account.GetResumeTime().After(q.now) }
	require.Equal(t, "whether the forger and the bystander are paused", []bool{isPaused(q.policy.GetAccount("forger")), isPaused(bystander)}, []bool{true, false})
}

func TestSingleRequestOvertakesTheBurstsOfHundredsOfIdentities(t *testing.T) {
	q := newTestQueue()
	for index := range 3 * 1000 {
		q.admitNewKey(fmt.Sprint("bursting-", index%1000))
	}
	q.requireServedWithin(t, q.admitNewKey("light"), 0)
}
