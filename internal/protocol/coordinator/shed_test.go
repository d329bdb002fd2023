package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// holdRecorder notes the round of a request that is held.
type holdRecorder struct {
	Responder
	VoteResponder
	round uint64
	held  map[uint64]bool
}

func (r holdRecorder) Respond(*certificate.Result) { r.held[r.round] = true }

const backlogLength = 2000

// listHeldRounds returns what an owner holds of a backlog of clientCount equal clients that has waited for age.
func listHeldRounds(now time.Time, clientCount int, age time.Duration) map[uint64]bool {
	return shedBacklog(now, age, func(round uint64) string { return fmt.Sprint("client-", int(round)%clientCount) })
}

func shedBacklog(now time.Time, age time.Duration, getClient func(round uint64) string) map[uint64]bool {
	c, held := New(&host.Host{Now: now}, nil, nil, Config{}), make(map[uint64]bool)
	for round := range uint64(backlogLength) {
		recorder := holdRecorder{round: round, held: held}
		request := &Request{Certificate: certificate.Certificate{Key: certificate.Key{Round: round}}, Responder: recorder, VoteResponder: recorder, AttemptID: 7}
		rank := request.computePriority(now)
		permit, _ := c.queue.acquire(storage.Key{Round: round}, c.queue.getOrAddClient(getClient(round)), rank)
		c.queue.enqueue(&operation{Request: request, epoch: new(registry.Epoch), permit: permit, priority: rank, deadline: now.Add(RequestTimeout - age)})
	}
	for c.queue.queuedCount > 0 {
		c.dequeueOrShed()
	}
	return held
}

func TestOwnersWithUnequalBacklogsHoldNestedSets(t *testing.T) {
	now, span := time.Unix(1_800_000_000, 0), maxQueueTime-minQueueTime
	fewer := listHeldRounds(now, 100, minQueueTime+span/2)
	more := listHeldRounds(now.Add(time.Hour), 100, minQueueTime+span*3/4)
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
	now := time.Unix(1_800_000_000, 0)
	if count := len(listHeldRounds(now, 100, minQueueTime-1)) + len(listHeldRounds(now, 1, time.Second)); count != 0 {
		t.Errorf("%d requests are held, expected none", count)
	}
}

func TestStallHoldsOnlyTheClientsThatCausedTheBacklog(t *testing.T) {
	isLight := func(round uint64) bool { return round%50 == 0 }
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
