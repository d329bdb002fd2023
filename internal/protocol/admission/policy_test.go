package admission

import (
	"fmt"
	"testing"
	"time"
)

var start = time.Unix(1_800_000_000, 0)

func acquireAll(account *Account, resource Resource) int {
	for account.Acquire(resource, 1) {
	}
	return account.GetHeld(resource)
}

func TestEachIdentityLeavesAsMuchAsItHolds(t *testing.T) {
	p := NewPolicy(Config{ConnectionCount: 1024})
	for index, expected := range []int{512, 256, 128, 64} {
		if count := acquireAll(p.GetAccount(fmt.Sprint("client-", index)), Connections); count != expected {
			t.Errorf("identity %d holds %d connections, expected %d", index, count, expected)
		}
	}
	expected := Usage{Resource: Connections, Capacity: 1024, Used: 960, LargestShare: 512, DenialCount: 4}
	if usage := p.ListUsage()[Connections]; usage != expected {
		t.Errorf("usage is %+v, expected %+v", usage, expected)
	}
	p.ReleaseAll(Connections)
	if pool := &p.pools[Connections]; pool.used.Load() != 0 || pool.holderCount.Load() != 0 {
		t.Errorf("%d connections of %d identities remain after ReleaseAll, expected none", pool.used.Load(), pool.holderCount.Load())
	}
}

func TestLoneIdentityGetsTheDocumentedLimits(t *testing.T) {
	account := NewPolicy(Config{}).GetAccount("lone")
	for resource, expected := range map[Resource]int{Calls: 8192, Streams: 256, Certificates: 2048, Forwards: 4096} {
		if count := acquireAll(account, resource); count != expected {
			t.Errorf("the identity holds %d %s, expected %d", count, resource, expected)
		}
	}
}

func TestWorkIsFreeUnlessAnotherIdentityIsActive(t *testing.T) {
	p := NewPolicy(Config{ThreadCount: 2})
	bulk, other := p.GetAccount("bulk"), p.GetAccount("other")
	requireDelay := func(account *Account, now time.Time, cost, expected time.Duration) {
		t.Helper()
		account.RecordActivity(now)
		if delay := account.Charge(now, cost); (delay - expected).Abs() > time.Microsecond {
			t.Fatalf("work of %v by %q waits %v, expected %v", cost, account.Name, delay, expected)
		}
	}
	requireDelay(bulk, start, time.Minute, 0)
	requireDelay(other, start, cpuBurst, 0)
	requireDelay(bulk, start, cpuBurst+time.Second, time.Second)
	if resumeAt := bulk.GetResumeTime(); resumeAt.Sub(start).Round(time.Millisecond) != time.Second || other.GetResumeTime().After(start) {
		t.Fatalf("the identities resume at %v and %v, expected a pause of 1 s for the first only", resumeAt, other.GetResumeTime())
	}
	requireDelay(bulk, start.Add(contentionPeriod), time.Minute, 0)
}

func TestSheddingPausesEvenALoneIdentity(t *testing.T) {
	p := NewPolicy(Config{})
	account := p.GetAccount("lone")
	for range (cpuBurst + time.Second) / CostShed {
		account.ChargeAlways(start, CostShed)
	}
	if delay := account.Charge(start, CostCall).Round(time.Millisecond); delay != 2*time.Second || p.GetPausedTime().Round(time.Millisecond) != delay {
		t.Errorf("the next call waits %v and the pauses sum to %v, expected 2 s", delay, p.GetPausedTime())
	}
}

func TestSealedWritesAllowABurstAndThenASteadyRate(t *testing.T) {
	p := NewPolicy(Config{})
	for _, step := range []struct {
		name          string
		elapsed       time.Duration
		expectedCount int
	}{{"first", 0, 1000}, {"second", 0, 1000}, {"first", time.Second, 200}, {"first", time.Hour, 1000}} {
		count := 0
		for p.GetAccount(step.name).ConsumeSealedWrite(start.Add(step.elapsed)) {
			count++
		}
		if count != step.expectedCount {
			t.Errorf("identity %q may create %d records after %v, expected %d", step.name, count, step.elapsed, step.expectedCount)
		}
	}
}

func TestBackgroundWorkGetsAQuarterOfTheThreadsBesideRequests(t *testing.T) {
	p := NewPolicy(Config{})
	if pause := p.ChargeBackground(start, time.Second); pause != 0 {
		t.Fatalf("the pause on an idle verifier is %v, expected 0", pause)
	}
	p.GetAccount("client").RecordActivity(start)
	now := start
	for range 1000 {
		now = now.Add(time.Millisecond)
		now = now.Add(p.ChargeBackground(now, time.Millisecond))
	}
	if elapsed := now.Sub(start).Round(100 * time.Millisecond); elapsed != 4*time.Second {
		t.Errorf("1 s of work took %v, expected 4 s", elapsed)
	}
}

func TestPoolsShareOneMemoryBudget(t *testing.T) {
	p := NewPolicy(Config{})
	var totalBytes int64
	for index := range 100 {
		for _, resource := range []Resource{Memory, ConnectionMemory, UnreadBodies} {
			account := p.GetAccount(fmt.Sprint("client-", index))
			if share := account.GetShare(resource); account.Acquire(resource, share) {
				totalBytes += memoryWeights[resource] * int64(share)
			}
		}
	}
	if totalBytes > memoryBudgetBytes+1 || totalBytes < memoryBudgetBytes-1<<10 { // a share is rounded up
		t.Errorf("the identities hold %d bytes, expected %d", totalBytes, memoryBudgetBytes)
	}
}

func TestIdleStreamsAtTheirLimitLeaveMemoryForCalls(t *testing.T) {
	const connectionBytes, streamBytes, callBytes, callCount = 80 << 10, 98 << 10, 32 << 10, 100
	p := NewPolicy(Config{})
	for index := range resources[Streams].capacity {
		a := p.GetAccount(fmt.Sprint("client-", index))
		if !a.Acquire(ConnectionMemory, connectionBytes) || !a.Acquire(Streams, 1) || !a.Acquire(Memory, streamBytes) {
			t.Fatalf("stream %d was denied, expected room for %d", index, resources[Streams].capacity)
		}
	}
	if a := p.GetAccount("caller"); !a.Acquire(ConnectionMemory, callCount*connectionBytes) || !a.Acquire(Memory, callCount*callBytes) {
		t.Errorf("%d connections with a call each were denied beside the streams", callCount)
	}
}
