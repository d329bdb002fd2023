package replica

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// maxRetainedRecordCount bounds lastActive.signers. A mark whose dispute needs a further record remains listed.
const maxRetainedRecordCount = 1 << 17

// maxSuccessorCount bounds lastActive.successors. After more starts, a recovery renews no dispute.
const maxSuccessorCount = 64

// maxProvenSignerCount bounds lastActive.provenSigners, which each start stores.
const maxProvenSignerCount = 1 << 12

const lastActiveVersion, provenSignersVersion = 1, 1

var (
	lastActiveKey    = storage.Key{Space: host.SpaceReplica, Round: 8}
	provenSignersKey = storage.Key{Space: host.SpaceReplica, Round: 65}
)

// lastActive describes, during a recovery, the state in which the last active incarnation left this disk.
type lastActive struct {
	host     *host.Host
	recovery *recovery.Recovery
	proofs   *proofpool.Pool
	// provenSigners had a verified proof that was not in the registry log. They are sorted.
	provenSigners []certificate.PublicKey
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

// storedLastActive lets a later process continue an interrupted recovery with part of its lastActive.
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

// storedProvenSigners has lastActive.provenSigners. One with another incarnation is left from an earlier recovery.
type storedProvenSigners struct {
	incarnation quorum.Incarnation
	signers     []certificate.PublicKey
}

func (s *storedProvenSigners) Code(c *codec.Coder) {
	codec.Version(c, provenSignersVersion)
	codec.Uint64(c, &s.incarnation)
	codec.Slice(c, &s.signers, func(signer *certificate.PublicKey, c *codec.Coder) { c.Array(signer[:]) })
}

// reset forgets everything, and describes a registry log with size entries and evidenceCount proofs.
func (a *lastActive) reset(size uint64, evidenceCount int) {
	*a = lastActive{
		host: a.host, recovery: a.recovery, proofs: a.proofs, size: size, evidenceCount: evidenceCount,
		relations: make(map[uint32]*lineage.Relations), signers: make(map[storage.Key][]record.StatementSet),
	}
}

// capture must run before a recovery changes the disk.
func (a *lastActive) capture() {
	state := a.host.Registry
	state.Seals.StartTracking()
	a.reset(state.Size(), len(state.Signers.ListEvidence()))
	a.edgeCount, a.undoLog.logSize = state.Lineage().EdgeCount(), state.Size()
	for _, proof := range a.proofs.ListVerifiedProofs(maxProvenSignerCount) {
		a.provenSigners = append(a.provenSigners, proof.PublicKey)
	}
	slices.SortFunc(a.provenSigners, comparePublicKeys)
}

func comparePublicKeys(a, b certificate.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// saveSuccessor adds successor. Every start calls it, so one that follows a salvage erases the stored value.
func (a *lastActive) saveSuccessor(successor quorum.Incarnation) {
	a.successors = append(a.successors[max(0, len(a.successors)-maxSuccessorCount+1):], successor)
	if len(a.provenSigners) > 0 {
		a.host.PutUnreported(provenSignersKey, 0, &storedProvenSigners{a.recovery.GetProgress().Incarnation, a.provenSigners})
	}
	a.host.PutUnreported(lastActiveKey, 0, &storedLastActive{
		incarnation: a.recovery.GetProgress().Incarnation, checkpoint: a.host.Registry.CheckpointAt(a.size),
		evidenceCount: a.evidenceCount, successors: a.successors,
	})
}

// load runs if an earlier process began the recovery. It ignores a value that the last start has not
// written, as after a start of an earlier release.
func (a *lastActive) load() {
	h, started := a.host, a.recovery.ListStarted()
	var stored storedLastActive
	if !h.Load(lastActiveKey, &stored) || stored.incarnation != a.recovery.GetProgress().Incarnation ||
		len(started) == 0 || !slices.Contains(stored.successors, started[len(started)-1]) {
		return
	}
	if size := stored.checkpoint.Size; size > 0 && size <= h.Registry.Size() && h.Registry.CheckpointAt(size) == stored.checkpoint {
		a.reset(size, stored.evidenceCount)
		a.successors = stored.successors
		if proven := new(storedProvenSigners); h.Load(provenSignersKey, proven) && proven.incarnation == stored.incarnation {
			a.provenSigners = proven.signers
		}
		a.loadUndoLog()
	}
}

// hasOnlyOwnSuccessors reports whether each incarnation that the disk has chosen since its last active one began with all of that one's facts.
func (a *lastActive) hasOnlyOwnSuccessors() bool {
	return !slices.ContainsFunc(a.recovery.ListStarted(), func(started quorum.Incarnation) bool {
		return !slices.Contains(a.successors, started)
	})
}

func (a *lastActive) release() {
	a.host.Registry.Seals.StopTracking()
	a.reset(0, 0)
}

// retainSigners must run before a copy is joined into stored, the record at key.
func (a *lastActive) retainSigners(key storage.Key, stored *record.Record) {
	if a.size == 0 || len(stored.Sets) == 0 || len(a.signers) == maxRetainedRecordCount || a.host.Store.MayHaveChanged(key, a.recovery.GetProgress().Position) {
		return
	}
	sets := slices.Clone(stored.Sets)
	for index := range sets {
		sets[index].Signatures = nil
	}
	a.signers[key], a.undoLog.unsaved = sets, append(a.undoLog.unsaved, earlierSigners{key, sets})
}

// wasRefused is isRefused for the state in which the last active incarnation left this disk. The disk may lack that
// incarnation's last writes, but those endorse nothing that it already refused. What a recovery copies gives no such proof.
func (a *lastActive) wasRefused(epoch *registry.Epoch, round uint64, sets []bitset.Set, conflicting bitset.Set) bool {
	state := a.host.Registry
	for index := range epoch.Members {
		if _, isProven := slices.BinarySearchFunc(a.provenSigners, epoch.Members[index].PublicKey, comparePublicKeys); isProven {
			conflicting |= bitset.Only(index)
		}
	}
	if isRefusedNow := isRefused(state, epoch, round, sets, conflicting); !isRefusedNow || epoch.Version <= a.size {
		return isRefusedNow
	}
	// The epoch has changed since, so only the facts that are known to be older count.
	if state.Seals.WasSealed(epoch, round) {
		return true
	}
	relations := a.relations[epoch.ID]
	if relations == nil {
		relations = state.Signers.ResolveEdgePrefix(epoch, a.edgeCount)
		a.relations[epoch.ID] = relations
	}
	conflicting |= state.Signers.SelectRevokedAt(epoch, a.size)
	for index := range epoch.Accused.All() {
		if !slices.Contains(state.Signers.ListEvidence()[a.evidenceCount:], state.Signers.FindEvidence(epoch.Members[index].PublicKey)) {
			conflicting |= bitset.Only(index)
		}
	}
	return !slices.ContainsFunc(sets, func(members bitset.Set) bool {
		return relations.SelectIndependent(members&^conflicting).Count() >= epoch.Threshold
	})
}
