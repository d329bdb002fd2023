package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// maxRetainedRecordCount bounds lastActiveState.signers. A mark whose dispute needs a further record remains listed.
const maxRetainedRecordCount = 1 << 17

// lastActiveState describes, during a recovery, the state in which the last active incarnation left this disk.
type lastActiveState struct {
	// These describe the registry log.
	size                     uint64
	evidenceCount, edgeCount int
	// relations caches, by epoch ID, those that the first edgeCount edges give.
	relations map[uint32]*lineage.Relations
	// signers has the statement sets, without signatures, of the records that the recovery may have changed.
	signers map[storage.Key][]record.StatementSet
}

// captureLastActive must run before a recovery changes the disk.
func (r *Replica) captureLastActive() {
	state := r.host.Registry
	state.StartSealTracking()
	r.lastActive = lastActiveState{
		size: state.Size(), evidenceCount: len(state.ListEvidence()), edgeCount: state.Lineage().EdgeCount(),
		relations: make(map[uint32]*lineage.Relations), signers: make(map[storage.Key][]record.StatementSet),
	}
}

func (r *Replica) releaseLastActive() {
	r.host.Registry.StopSealTracking()
	r.lastActive = lastActiveState{}
}

// retainLastActiveSigners must run before a copy is joined into stored, the record at key.
func (r *Replica) retainLastActiveSigners(key storage.Key, stored *record.Record) {
	active := &r.lastActive
	if active.size == 0 || len(stored.Sets) == 0 || len(active.signers) == maxRetainedRecordCount || r.host.Store.MayHaveChanged(key, r.state.Progress.Position) {
		return
	}
	sets := slices.Clone(stored.Sets)
	for index := range sets {
		sets[index].Signatures = nil
	}
	active.signers[key] = sets
}

// wasRefused is isRefused for the state in which the last active incarnation left this disk. The disk may lack that
// incarnation's last writes, but those endorse nothing that it already refused. What a recovery copies gives no such proof.
func (r *Replica) wasRefused(epoch *registry.Epoch, round uint64, sets []bitset.Set, conflicting bitset.Set) bool {
	state, active := r.host.Registry, &r.lastActive
	if isRefused := r.isRefused(epoch, round, sets, conflicting); !isRefused || epoch.Version <= active.size {
		return isRefused
	}
	// The epoch has changed since, so only the facts that are known to be older count.
	if state.WasSealed(epoch, round) {
		return true
	}
	relations := active.relations[epoch.ID]
	if relations == nil {
		relations = state.ResolveEdgePrefix(epoch, active.edgeCount)
		active.relations[epoch.ID] = relations
	}
	for index := range epoch.Accused.All() {
		if !slices.Contains(state.ListEvidence()[active.evidenceCount:], state.FindEvidence(epoch.Members[index].PublicKey)) {
			conflicting |= bitset.Only(index)
		}
	}
	return !slices.ContainsFunc(sets, func(members bitset.Set) bool {
		return relations.SelectIndependent(members&^conflicting).Count() >= epoch.Threshold
	})
}
