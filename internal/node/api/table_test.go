package api

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

type numberedConn struct {
	net.Conn
	number int
}

// tableFixture has a table with 16 descriptors, of which a lone account gets 8.
type tableFixture struct {
	ConnectionTable
	policy      *admission.Policy
	closed      []int
	memoryBytes int
}

func newTableFixture() *tableFixture {
	return &tableFixture{policy: admission.NewPolicy(admission.Config{ConnectionCount: 16})}
}

func (f *tableFixture) add(name string, number, maxIdle int) (isAdded bool) {
	return f.AddConnection(&TrackedConnection{
		Conn: numberedConn{number: number}, Account: f.policy.GetAccount(name), MaxIdle: maxIdle, MemoryBytes: f.memoryBytes, Leaf: []byte(name),
		Close: func() { f.closed = append(f.closed, number) },
	})
}

func (f *tableFixture) requireClosed(t *testing.T, expected ...int) {
	t.Helper()
	if !slices.Equal(f.closed, expected) {
		t.Fatalf("the closed connections are %v, expected %v", f.closed, expected)
	}
}

func TestOldestIdleConnectionOfTheSameAccountIsClosed(t *testing.T) {
	f := newTableFixture()
	f.add("other", 100, 2)
	f.add("leaking", 0, 2)
	f.addRequests(numberedConn{number: 0}, 1)
	f.add("leaking", 1, 2)
	f.RemoveConnection(numberedConn{number: 1})
	for number := 2; number < 5; number++ {
		f.add("leaking", number, 2)
	}
	f.requireClosed(t, 2)
	f.addRequests(numberedConn{number: 0}, -1)
	f.requireClosed(t, 2, 3)
}

func TestAccountAtItsShareLosesIdleConnectionsAndThenNewOnes(t *testing.T) {
	f := newTableFixture()
	for number := range 10 {
		f.add("leaking", number, 100)
	}
	f.requireClosed(t, 0, 1)
	for number := range 10 {
		f.addRequests(numberedConn{number: number}, 1)
	}
	if f.add("leaking", 10, 100) || !f.add("other", 11, 100) {
		t.Fatal("expected the account with 8 busy connections to be refused, and another to be admitted")
	}
	f.requireClosed(t, 0, 1, 10)
}

func TestConnectionsHoldMemoryUntilTheyAreRemoved(t *testing.T) {
	f := newTableFixture()
	f.memoryBytes = 40 << 20 // an account's share has room for two
	for number := range 3 {
		f.add("leaking", number, 100)
	}
	f.requireClosed(t, 0)
	f.RemoveConnection(numberedConn{number: 0})
	f.RemoveConnection(numberedConn{number: 1})
	if held := f.policy.GetAccount("leaking").GetHeld(admission.ConnectionMemory); held != f.memoryBytes {
		t.Errorf("the account holds %d bytes, expected the %d of one connection", held, f.memoryBytes)
	}
}

func TestIdleConnectionsOfManyIdentitiesDenyNoConnectionAndNoCall(t *testing.T) {
	const connectionCount, connectionsPerIdentity = 6000, 3
	f := &tableFixture{policy: admission.NewPolicy(admission.Config{}), memoryBytes: HTTP2ConnectionBytes}
	for number := range connectionCount {
		name := fmt.Sprint("service-", number/connectionsPerIdentity)
		if !f.add(name, number, MaxIdleConnections) || f.policy.GetAccount(name).GetShare(admission.Memory) < callMemoryBytes {
			t.Fatalf("connection %d was refused or cannot make a call", number)
		}
	}
	if len(f.closed) == 0 || f.closed[len(f.closed)-1] != len(f.closed)-1 {
		t.Errorf("the closed connections are %v, expected the oldest", f.closed)
	}
}

func TestConnectionThatExpectsARequestProtectsNoLaterOne(t *testing.T) {
	f := newTableFixture()
	for number := range 8 {
		f.add("pool", number, 100)
	}
	f.byConn[numberedConn{number: 0}].IsExpectingRequest = func(time.Duration) bool { return true }
	f.add("pool", 8, 100)
	f.requireClosed(t, 1)
}

func TestConnectionThatWaitedForTheNodeOutlastsOlderAndNewerOnes(t *testing.T) {
	f := newTableFixture()
	for number := range 3 {
		f.add("address", number, 3)
	}
	f.SetBusy(numberedConn{number: 0}, true)
	f.add("address", 3, 3)
	f.add("address", 4, 3)
	f.requireClosed(t, 1)
	f.SetBusy(numberedConn{number: 0}, false)
	f.add("address", 5, 3)
	f.requireClosed(t, 1, 2, 3)
}

func TestAnonymousConnectionsAreBoundedBelowALargeConnectionLimit(t *testing.T) {
	f := &tableFixture{policy: admission.NewPolicy(admission.Config{ConnectionCount: 1 << 20})}
	account := f.policy.GetAccount("address")
	share := account.GetShare(admission.AnonymousConnections)
	for number := range share + 1 {
		f.AddConnection(&TrackedConnection{
			Conn: numberedConn{number: number}, Account: account, IsAnonymous: true, MaxIdle: 1 << 20, Close: func() { f.closed = append(f.closed, number) },
		})
	}
	f.requireClosed(t, 0)
}
