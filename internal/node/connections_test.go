package node

import (
	"net"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

type numberedConn struct {
	net.Conn
	number int
}

// tableFixture has a table with 16 descriptors, of which a lone account gets 8.
type tableFixture struct {
	connectionTable
	policy *admission.Policy
	closed []int
}

func newTableFixture() *tableFixture {
	return &tableFixture{policy: admission.NewPolicy(admission.Config{ConnectionCount: 16})}
}

func (f *tableFixture) add(name string, number, maxIdle int) (isAdded bool) {
	return f.addConnection(&trackedConnection{
		conn: numberedConn{number: number}, account: f.policy.GetAccount(name), maxIdle: maxIdle,
		close: func() { f.closed = append(f.closed, number) },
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
	f.setIdle(numberedConn{number: 0}, false)
	f.add("leaking", 1, 2)
	f.removeConnection(numberedConn{number: 1})
	for number := 2; number < 5; number++ {
		f.add("leaking", number, 2)
	}
	f.requireClosed(t, 2)
	f.setIdle(numberedConn{number: 0}, true)
	f.requireClosed(t, 2, 3)
}

func TestAccountAtItsShareLosesIdleConnectionsAndThenNewOnes(t *testing.T) {
	f := newTableFixture()
	for number := range 10 {
		f.add("leaking", number, 100)
	}
	f.requireClosed(t, 0, 1)
	for number := range 10 {
		f.setIdle(numberedConn{number: number}, false)
	}
	if f.add("leaking", 10, 100) || !f.add("other", 11, 100) {
		t.Fatal("expected the account with 8 busy connections to be refused, and another to be admitted")
	}
	f.requireClosed(t, 0, 1, 10)
}
