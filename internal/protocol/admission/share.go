package admission

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
)

// Resource is something of which a verifier has a fixed amount.
type Resource uint8

// The resources. The table below gives their units.
const (
	Connections Resource = iota
	Memory
	Calls
	Streams
	Rejections
	Certificates
	Forwards
	Lookups
	Reads
	UnreadBodies
	ConnectionMemory
	AnonymousConnections
	resourceCount
)

// MaxCertificates is the capacity of Certificates.
const MaxCertificates = 4096

// resources has the amounts for a whole verifier and, where that is below half
// of it, for one identity.
var resources = [resourceCount]struct {
	name, unit         string
	capacity, maxShare int64
}{
	Connections:  {"connections", "connections", 16384, 0}, // unless Config.ConnectionCount is set
	Memory:       {"memory_bytes", "bytes of buffers", 384 << 20, 128 << 20},
	Calls:        {"calls", "open calls", 16384, 0},
	Streams:      {"streams", "open streams", 3072, 256}, // so that idle streams leave Memory for calls
	Rejections:   {"rejections", "unread errors", 2048, 0},
	Certificates: {"certificates", "undecided certificates", MaxCertificates, 0},
	Forwards:     {"forwards", "forwarded certificates", 8192, 0},
	Lookups:      {"lookups", "requests for unknown epochs", 512, 0},
	Reads:        {"reads", "units of running reads", 1024, 0},
	// A lone identity's share exceeds the windows of all its streams.
	UnreadBodies: {"unread_body_bytes", "bytes of unread request bodies", 144 << 20, 0},
	// Connections have a pool of their own, so that an admitted one can make a call.
	ConnectionMemory: {"connection_bytes", "bytes of connection buffers", 256 << 20, 96 << 20},
	// They also count as Connections, but take more memory than that pool allows for.
	AnonymousConnections: {"anonymous_connections", "connections without an identity", 16384, 0},
}

// memoryBudgetBytes bounds the pools of memoryWeights together. Their capacities sum to more, so that each can use what the others leave.
const memoryBudgetBytes = 384 << 20

// streamDiscountBytes is the part of a stream's Memory that memoryBudgetBytes omits, because its connection and an idle stream
// use less than their charges, and the collector's headroom shrinks near the limit. With it, the capacity of Streams, with a connection each, leaves room for calls.
const streamDiscountBytes = 64 << 10

// memoryWeights converts a resource to resident bytes. Only unread bodies are counted without the garbage collector's headroom.
var memoryWeights = [resourceCount]int64{Memory: 1, ConnectionMemory: 1, UnreadBodies: 2}

// String returns the resource's label in metrics.
func (r Resource) String() string { return resources[r].name }

type pool struct {
	capacity int64
	// mutex orders the changes of used, holderCount and the accounts' amounts.
	mutex sync.Mutex
	used  atomic.Int64
	// holderCount is the number of identities that hold any of it.
	holderCount atomic.Int64
	denialCount atomic.Uint64
	queue       waitQueue
}

type poolSet [resourceCount]pool

func (s *poolSet) setCapacities(connectionCount int) {
	for resource := range s {
		s[resource].capacity = resources[resource].capacity
	}
	s[Connections].capacity = cmp.Or(int64(connectionCount), s[Connections].capacity)
}

// SharesPools reports whether a connection that other releases makes room for one of a.
func (a *Account) SharesPools(other *Account) bool {
	return a.getPool(Connections) == other.getPool(Connections)
}

func (a *Account) getPool(resource Resource) *pool { return &a.getPools(resource)[resource] }

func (a *Account) getPools(resource Resource) *poolSet {
	if a.isAdministrator && resource != Certificates && resource != Forwards && resource != Lookups {
		return &a.policy.administratorPools
	}
	return &a.policy.pools
}

// getShare is the fair-share rule: an identity may hold half of what the others leave of
// limit, so at least as much as it holds remains free. With it, n greedy identities settle
// at 1/(n+1) of the limit each, and always leave room for another.
func getShare(limit, heldByOthers int64) int64 { return (limit - heldByOthers + 1) / 2 }

// getLimit returns the capacity of resource or, if that is less, what the other pools leave of the memory budget.
func (s *poolSet) getLimit(resource Resource) int64 {
	if memoryWeights[resource] == 0 {
		return s[resource].capacity
	}
	freeBytes := memoryBudgetBytes + streamDiscountBytes*s[Streams].used.Load()
	for _, other := range [...]Resource{Memory, ConnectionMemory, UnreadBodies} {
		if other != resource {
			freeBytes -= memoryWeights[other] * s[other].used.Load()
		}
	}
	return min(s[resource].capacity, freeBytes/memoryWeights[resource])
}

// Acquire takes amount of resource, unless that exceeds the identity's fair share.
func (a *Account) Acquire(resource Resource, amount int) (isAcquired bool) {
	isAcquired = a.addWithinShare(resource, amount)
	if !isAcquired {
		a.getPool(resource).denialCount.Add(1)
	}
	return isAcquired
}

// addWithinShare changes nothing if it fails. An amount that was added and removed again could hide a
// concurrent release from the waiters.
func (a *Account) addWithinShare(resource Resource, amount int) (isAdded bool) {
	p := a.getPool(resource)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isAdded = a.GetHeld(resource)+amount <= a.GetShare(resource)
	if isAdded {
		a.add(resource, int64(amount))
	}
	return isAdded
}

// DescribeDenial returns the error for an Acquire of resource that failed.
func (a *Account) DescribeDenial(resource Resource) error {
	return fmt.Errorf("identity %q: the limit of %d %s at one server is reached", a.Name, a.GetShare(resource), resources[resource].unit)
}

// GetShare returns the amount of resource up to which Acquire now succeeds.
func (a *Account) GetShare(resource Resource) int {
	p := a.getPool(resource)
	share := getShare(a.getPools(resource).getLimit(resource), p.used.Load()-a.held[resource].Load())
	return int(max(min(share, cmp.Or(resources[resource].maxShare, p.capacity)), 0))
}

// Release returns what Acquire or WaitToAcquire took, and resumes the requests that then fit.
func (a *Account) Release(resource Resource, amount int) {
	p := a.getPool(resource)
	p.mutex.Lock()
	a.add(resource, -int64(amount))
	p.mutex.Unlock()
	p.queue.grantWaiters(resource)
	if resource != Memory && memoryWeights[resource] > 0 {
		a.getPool(Memory).queue.grantWaiters(Memory) // no request waits for the other pools of the budget
	}
}

// add requires the pool's mutex.
func (a *Account) add(resource Resource, amount int64) {
	p, held := a.getPool(resource), a.held[resource].Add(amount)
	if held == 0 && amount != 0 {
		p.holderCount.Add(-1)
	} else if held == amount && amount != 0 {
		p.holderCount.Add(1)
	}
	p.used.Add(amount)
}

// GetHeld returns the amount of resource that the identity holds.
func (a *Account) GetHeld(resource Resource) int { return int(a.held[resource].Load()) }

// GetUnheldShare returns the identity's share of the undecided certificates up to which a Queue holds none.
func (a *Account) GetUnheldShare() int {
	return int(getShare(MinHeavyOpenLimit, a.policy.pools[Certificates].used.Load()-a.held[Certificates].Load()))
}

// ReleaseAll returns all of resource, after the state machine that held it was discarded.
func (p *Policy) ReleaseAll(resource Resource) {
	for _, value := range p.accounts.Range {
		account := value.(*Account)
		account.Release(resource, account.GetHeld(resource))
	}
}

// Usage describes one resource.
type Usage struct {
	Resource       Resource
	Capacity, Used int64
	// LargestShare is the most that one identity holds.
	LargestShare int64
	DenialCount  uint64
}

// ListUsage describes every resource.
func (p *Policy) ListUsage() []Usage {
	usage := make([]Usage, resourceCount)
	for resource := range resourceCount {
		pool := &p.pools[resource]
		usage[resource] = Usage{Resource: resource, Capacity: pool.capacity, Used: pool.used.Load(), DenialCount: pool.denialCount.Load()}
	}
	for _, account := range p.accounts.Range {
		for resource := range usage {
			usage[resource].LargestShare = max(usage[resource].LargestShare, account.(*Account).held[resource].Load())
		}
	}
	return usage
}
