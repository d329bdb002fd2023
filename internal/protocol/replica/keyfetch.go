package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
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

// fetchRecord reads key at all peers. A repeated call repeats the request.
func (r *Replica) fetchRecord(epoch *registry.Epoch, key storage.Key) {
	h := r.host
	index := slices.IndexFunc(r.keyFetches, func(fetch keyFetch) bool { return fetch.key == key })
	if index < 0 {
		if len(r.keyFetches) == maxKeyFetchCount {
			r.keyFetches = r.keyFetches[1:]
		}
		index, r.keyFetches = len(r.keyFetches), append(r.keyFetches, keyFetch{id: h.NewRecordRequestID(key, certificate.Digest{}), key: key, deadline: h.Now.Add(keyFetchTimeout)})
	}
	h.Broadcast(h.Group, bitset.Only(h.Slot), &wire.Read{Dependency: h.DependOn(epoch.Version), ID: r.keyFetches[index].id, Key: key})
}

// joinFetchedRecord ignores a reply that answers no keyFetch.
func (r *Replica) joinFetchedRecord(m *wire.ReadReply) {
	index := slices.IndexFunc(r.keyFetches, func(fetch keyFetch) bool { return fetch.id == m.ID })
	if index < 0 || len(m.Record.Marks) == 0 {
		return
	}
	key, retained := r.keyFetches[index].key, wire.Clone(m)
	r.LoadStoredLater(key, func(stored *record.Stored) {
		if r.IsServing() && !r.host.IsBacklogged() {
			r.joinCopiedRecord(key, stored, &record.Stored{Record: retained.Record})
		}
	})
}

func (r *Replica) expireKeyFetches() {
	r.keyFetches = slices.DeleteFunc(r.keyFetches, func(fetch keyFetch) bool { return r.host.IsDue(fetch.deadline) })
}
