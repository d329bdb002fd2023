package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// holdRecorder notes the round of a request that is held.
type holdRecorder struct {
	Responder
	Handler
	round uint64
	held  map[uint64]bool
}

func (r holdRecorder) Respond(*certificate.Result) { r.held[r.round] = true }

func (holdRecorder) Recycle() {}

const (
	backlogLength = 2000
	// docs/api.md promises this.
	maxQueueTime = 325 * time.Millisecond
)

// listHeldRounds returns what an owner holds of a backlog of clientCount equal clients that has waited for age.
func listHeldRounds(now time.Time, clientCount int, age time.Duration) map[uint64]bool {
	return shedBacklog(now, age, func(round uint64) string { return fmt.Sprint("client-", int(round)%clientCount) })
}

func shedBacklog(now time.Time, age time.Duration, getClient func(round uint64) string) map[uint64]bool {
	i, held := New(newTestHost(host.NewClock(now)), nil, nil, Config{}), make(map[uint64]bool)
	for round := range uint64(backlogLength) {
		recorder := holdRecorder{round: round, held: held}
		request := &Request{Certificate: certificate.Certificate{Key: certificate.Key{Round: round}}, Responder: recorder}
		permit, _ := i.queue.acquire(storage.Key{Round: round}, i.queue.getOrAddClient(getClient(round)))
		i.queue.enqueue(&Operation{Request: request, handler: recorder, Epoch: new(registry.Epoch), permit: permit, deadline: now.Add(RequestTimeout - age)})
	}
	for i.queue.queuedCount > 0 {
		i.dequeueOrShed()
	}
	return held
}

func TestExpiredBacklogOfEqualClientsIsHeld(t *testing.T) {
	if count, expected := len(listHeldRounds(time.Unix(1_800_000_000, 0), 100, maxQueueTime)), backlogLength-admission.MaxUnheldBacklog; count != expected {
		t.Errorf("%d requests are held, expected %d", count, expected)
	}
}

func TestBacklogIsKeptIfItIsShortOrHasOneClient(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	if count := len(listHeldRounds(now, 100, maxQueueTime-1)) + len(listHeldRounds(now, 1, time.Second)); count != 0 {
		t.Errorf("%d requests are held, expected none", count)
	}
}

func TestStallHoldsOnlyTheClientsThatCausedTheBacklog(t *testing.T) {
	isLight := func(round uint64) bool { return round%8 == 0 }
	held := shedBacklog(time.Unix(1_800_000_000, 0), maxQueueTime, func(round uint64) string {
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

func TestHeldRepeatsCountAsExcessOnlyForTheClientThatCausedTheBacklog(t *testing.T) {
	i := New(newTestHost(host.NewClock(time.Unix(1_800_000_000, 0))), nil, nil, Config{})
	enqueueOld := func(round int, client string) *Request {
		o := admitRequest(&i.queue, round, client)
		o.Request, o.deadline = &Request{Responder: holdRecorder{held: make(map[uint64]bool)}}, i.host.Now()
		o.handler = holdRecorder{}
		return o.Request
	}
	for round := range backlogLength {
		enqueueOld(round, "bulk")
	}
	bulk, light := enqueueOld(0, "bulk"), enqueueOld(0, "light")
	for i.queue.queuedCount > 0 {
		i.dequeueOrShed()
	}
	if !bulk.IsOverClientLimit || light.IsOverClientLimit {
		t.Errorf("IsOverClientLimit is %t for bulk and %t for light, expected true and false", bulk.IsOverClientLimit, light.IsOverClientLimit)
	}
}
