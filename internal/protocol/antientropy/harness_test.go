package antientropy

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const replicaCount = 5

// group runs a Copier at slot 0 and four Servers on one event loop, with real stores and real time.
// The servers share one store. It implements Owner.
type group struct {
	tb        testing.TB
	roundTrip time.Duration
	events    chan func()
	offloads  sync.WaitGroup
	clock     *host.Clock
	hosts     [replicaCount]*host.Host
	servers   [replicaCount]*Server
	copier    *Copier
	cursors   [replicaCount]wire.Cursor
	byteCount int
	// environments lets a test replace the environment of a host.
	environments [replicaCount]struct{ host.Environment }
}

func newGroup(tb testing.TB, roundTrip time.Duration) *group {
	g := &group{tb: tb, roundTrip: roundTrip, clock: host.NewClock(time.Now()), events: make(chan func(), 1<<16)}
	stores := []*storage.Store{g.openStore(g.hosts[:1]), g.openStore(g.hosts[1:])}
	tb.Cleanup(g.offloads.Wait)
	for slot := range replicaCount {
		g.environments[slot].Environment = environment{g, slot}
		g.hosts[slot] = host.New(host.Config{
			ID: topology.NodeID(slot), Genesis: registry.Genesis{Replicas: replicaCount, GroupCount: 1},
			Store: stores[min(slot, 1)], Environment: &g.environments[slot], Random: rand.New(rand.NewPCG(1, 1)),
		}, g.clock)
		g.servers[slot] = NewServer(g.hosts[slot], []wire.Cursor{{Boot: 1}})
	}
	g.copier = NewCopier(g.hosts[0], g, Limits{})
	return g
}

func (g *group) openStore(users []*host.Host) *storage.Store {
	store, err := storage.Open(g.tb.TempDir(), storage.Options{
		OnFailure: func(err error) { g.tb.Error(err) },
		OnDurable: func(end storage.Position) {
			g.events <- func() {
				for _, h := range users {
					h.HandleDurable(end)
				}
			}
		},
	})
	require.NoError(g.tb, err)
	g.tb.Cleanup(func() { require.NoError(g.tb, store.Close()) })
	return store
}

func (g *group) IsComplete() bool                        { return false }
func (g *group) GetCursor(slot int) wire.Cursor          { return g.cursors[slot] }
func (g *group) SaveCursor(slot int, cursor wire.Cursor) { g.cursors[slot] = cursor }

func (g *group) JoinCopiedRecord(key storage.Key, stored, copied *record.Record) {
	if stored.Join(copied) {
		putRecord(g.hosts[0], key, stored)
	}
}

func putRecord(h *host.Host, key storage.Key, value *record.Record) {
	h.Put(key, value.ComputeFingerprint(new(record.FingerprintKey)), value)
}

func (g *group) runUntil(isDone func() bool) {
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	for !isDone() {
		g.copier.Flush()
		for _, h := range g.hosts {
			require.NoError(g.tb, h.Err())
			h.GetStore().Commit()
		}
		handle := g.copier.Tick
		select {
		case handle = <-g.events:
		case <-ticker.C:
		}
		g.clock.SetTime(time.Now())
		handle()
	}
}

func (g *group) waitUntilDurable() {
	for _, h := range g.hosts {
		g.runUntil(func() bool { return h.GetDurableEnd() == h.GetStore().GetEnd() })
	}
}

// copyFromAllPeers copies without cursors, and requires that both stores then have the same records.
func (g *group) copyFromAllPeers() {
	clear(g.cursors[:])
	g.clock.SetTime(time.Now())
	end := wire.Cursor{Boot: 1, Position: g.hosts[1].GetDurableEnd()}
	for slot := 1; slot < replicaCount; slot++ {
		g.copier.CancelCopy(slot)
		g.copier.StartCopy(slot, end, g.hosts[0].Now())
	}
	for slot := 1; slot < replicaCount; slot++ {
		g.runUntil(func() bool { return !g.copier.IsCopying(slot) })
		require.Equal(g.tb, "cursor", g.cursors[slot], end)
	}
	g.waitUntilDurable()
	require.Equal(g.tb, "fingerprint of all records", g.getFingerprint(0), g.getFingerprint(1))
}

func (g *group) getFingerprint(slot int) uint64 {
	summaries, err := g.hosts[slot].GetStore().SummarizeSpans(g.hosts[slot].GetDurableEnd(), []storage.Span{recordKeys})
	require.NoError(g.tb, err)
	return summaries[0].Fingerprint
}

// environment implements host.Environment for the node at slot.
type environment struct {
	*group
	slot int
}

func (e environment) Send(to host.Peer, encoded wire.Encoded) {
	e.byteCount += len(encoded)
	message, err := wire.Decode(new(codec.Coder), bytes.Clone(encoded))
	require.NoError(e.tb, err)
	time.AfterFunc(e.roundTrip/2, func() {
		e.events <- func() {
			e.servers[to.Node].Handle(host.Peer{}, e.slot, message)
			e.copier.Handle(e.slot, message)
		}
	})
}

func (e environment) Offload(_ host.WorkKind, work, done func()) {
	e.offloads.Go(func() {
		work()
		e.events <- done
	})
}
