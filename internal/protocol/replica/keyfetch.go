package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// keyFetchTimeout is how long the replies to a keyFetch are joined.
	keyFetchTimeout = 2 * time.Second
	// maxKeyFetchCount bounds the linear search for a reply's request.
	maxKeyFetchCount = 1024
)

// keyFetch copies one record ahead of anti-entropy, which follows the peers' logs and may be far behind.
type keyFetch struct {
	id       wire.RequestID
	key      storage.Key
	deadline time.Time
}

// keyFetcher has the open keyFetches, oldest first.
type keyFetcher struct {
	host      *host.Host
	readiness readiness
	records   *RecordStore
	joiner    *joiner
	fetches   []keyFetch
}

// fetchRecord reads key at all peers. A repeated call repeats the request.
func (f *keyFetcher) fetchRecord(epoch *registry.Epoch, key storage.Key) {
	h := f.host
	index := slices.IndexFunc(f.fetches, func(fetch keyFetch) bool { return fetch.key == key })
	if index < 0 {
		if len(f.fetches) == maxKeyFetchCount {
			f.fetches = f.fetches[1:]
		}
		index, f.fetches = len(f.fetches), append(f.fetches, keyFetch{id: h.NewRecordRequestID(key, certificate.Digest{}), key: key, deadline: h.Now.Add(keyFetchTimeout)})
	}
	h.Broadcast(h.Group, bitset.Only(h.Slot), &wire.Read{Dependency: h.DependOn(epoch.Version), ID: f.fetches[index].id, Key: key})
}

// joinFetchedRecord ignores a reply that answers no keyFetch.
func (f *keyFetcher) joinFetchedRecord(m *wire.ReadReply) {
	index := slices.IndexFunc(f.fetches, func(fetch keyFetch) bool { return fetch.id == m.ID })
	if index < 0 || len(m.Record.Marks) == 0 {
		return
	}
	key, retained := f.fetches[index].key, wire.Clone(m)
	f.records.LoadStoredLater(key, func(stored *record.Stored) {
		if f.readiness.isVoting() && !f.host.IsBacklogged() {
			f.joiner.joinCopiedRecord(key, stored, &record.Stored{Record: retained.Record})
		}
	})
}

func (f *keyFetcher) expireKeyFetches() {
	f.fetches = slices.DeleteFunc(f.fetches, func(fetch keyFetch) bool { return f.host.IsDue(fetch.deadline) })
}
