package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// maxRetainedRecordCount bounds lastActiveState.signers. A mark whose dispute needs a further record remains listed.
const maxRetainedRecordCount = 1 << 17

// maxSuccessorCount bounds lastActiveState.successors. After more starts, a recovery renews no dispute.
const maxSuccessorCount = 64

const lastActiveVersion = 1

var lastActiveKey = storage.Key{Space: host.SpaceReplica, Round: 8}

// lastActiveState describes, during a recovery, the state in which the last active incarnation left this disk.
type lastActiveState struct {
	// These describe the registry log.
	size                     uint64
	evidenceCount, edgeCount int
	// relations caches, by epoch ID, those that the first edgeCount edges give.
	relations map[uint32]*lineage.Relations
	// signers has the statement sets, without signatures, of the records that the recovery may have changed.
	signers map[storage.Key][]record.StatementSet
	// successors are the incarnations that starts from this disk have chosen since. Each began with all facts of that state.
	successors []quorum.Incarnation
	undoLog    undoLog
}

// storedLastActive lets a later process continue an interrupted recovery with part of its lastActiveState.
type storedLastActive struct {
	incarnation   quorum.Incarnation
	checkpoint    registry.Checkpoint
	evidenceCount int
	successors    []quorum.Incarnation
}

func (s *storedLastActive) Code(c *codec.Coder) {
	codec.Version(c, lastActiveVersion)
	codec.Uint64(c, &s.incarnation)
	s.checkpoint.Code(c)
	codec.Uint(c, &s.evidenceCount)
	codec.Slice(c, &s.successors, (*quorum.Incarnation).Code)
}

func newLastActiveState(size uint64, evidenceCount int) lastActiveState {
	return lastActiveState{
		size: size, evidenceCount: evidenceCount,
		relations: make(map[uint32]*lineage.Relations), signers: make(map[storage.Key][]record.StatementSet),
	}
}

// captureLastActive must run before a recovery changes the disk.
func (r *Replica) captureLastActive() {
	state := r.host.Registry
	state.Seals.StartTracking()
	r.lastActive = newLastActiveState(state.Size(), len(state.Signers.ListEvidence()))
	r.lastActive.edgeCount, r.lastActive.undoLog.logSize = state.Lineage().EdgeCount(), state.Size()
}

// saveLastActive adds successor. Every start calls it, so one that follows a salvage erases the stored value.
func (r *Replica) saveLastActive(successor quorum.Incarnation) {
	active := &r.lastActive
	active.successors = append(active.successors[max(0, len(active.successors)-maxSuccessorCount+1):], successor)
	r.host.PutUnreported(lastActiveKey, 0, &storedLastActive{
		incarnation: r.recovery.GetProgress().Incarnation, checkpoint: r.host.Registry.CheckpointAt(active.size),
		evidenceCount: active.evidenceCount, successors: active.successors,
	})
}

// loadLastActive runs if an earlier process began the recovery. It ignores a value that the last start has not
// written, as after a start of an earlier release.
func (r *Replica) loadLastActive() {
	h, started := r.host, r.recovery.ListStarted()
	var stored storedLastActive
	if !h.Load(lastActiveKey, &stored) || stored.incarnation != r.recovery.GetProgress().Incarnation ||
		len(started) == 0 || !slices.Contains(stored.successors, started[len(started)-1]) {
		return
	}
	if size := stored.checkpoint.Size; size > 0 && size <= h.Registry.Size() && h.Registry.CheckpointAt(size) == stored.checkpoint {
		r.lastActive = newLastActiveState(size, stored.evidenceCount)
		r.lastActive.successors = stored.successors
		r.loadUndoLog()
	}
}

// hasOnlyOwnSuccessors reports whether each incarnation that the disk has chosen since its last active one began with all of that one's facts.
func (r *Replica) hasOnlyOwnSuccessors() bool {
	return !slices.ContainsFunc(r.recovery.ListStarted(), func(started quorum.Incarnation) bool {
		return !slices.Contains(r.lastActive.successors, started)
	})
}

func (r *Replica) releaseLastActive() {
	r.host.Registry.Seals.StopTracking()
	r.lastActive = lastActiveState{}
}

// retainLastActiveSigners must run before a copy is joined into stored, the record at key.
func (r *Replica) retainLastActiveSigners(key storage.Key, stored *record.Record) {
	active := &r.lastActive
	if active.size == 0 || len(stored.Sets) == 0 || len(active.signers) == maxRetainedRecordCount || r.host.Store.MayHaveChanged(key, r.recovery.GetProgress().Position) {
		return
	}
	sets := slices.Clone(stored.Sets)
	for index := range sets {
		sets[index].Signatures = nil
	}
	active.signers[key], active.undoLog.unsaved = sets, append(active.undoLog.unsaved, earlierSigners{key, sets})
}

// wasRefused is isRefused for the state in which the last active incarnation left this disk. The disk may lack that
// incarnation's last writes, but those endorse nothing that it already refused. What a recovery copies gives no such proof.
func (r *Replica) wasRefused(epoch *registry.Epoch, round uint64, sets []bitset.Set, conflicting bitset.Set) bool {
	state, active := r.host.Registry, &r.lastActive
	if isRefused := r.isRefused(epoch, round, sets, conflicting); !isRefused || epoch.Version <= active.size {
		return isRefused
	}
	// The epoch has changed since, so only the facts that are known to be older count.
	if state.Seals.WasSealed(epoch, round) {
		return true
	}
	relations := active.relations[epoch.ID]
	if relations == nil {
		relations = state.Signers.ResolveEdgePrefix(epoch, active.edgeCount)
		active.relations[epoch.ID] = relations
	}
	conflicting |= state.Signers.SelectRevokedAt(epoch, active.size)
	for index := range epoch.Accused.All() {
		if !slices.Contains(state.Signers.ListEvidence()[active.evidenceCount:], state.Signers.FindEvidence(epoch.Members[index].PublicKey)) {
			conflicting |= bitset.Only(index)
		}
	}
	return !slices.ContainsFunc(sets, func(members bitset.Set) bool {
		return relations.SelectIndependent(members&^conflicting).Count() >= epoch.Threshold
	})
}
