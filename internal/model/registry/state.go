package registry

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const genesisDomain = "qcmesh/registry-log/v1\n"

type chainedEntry struct {
	encoded []byte
	head    [32]byte
}

// State is a registry log and everything that follows from it. It is not safe
// for concurrent use. Callers must not modify what its methods return.
type State struct {
	genesis     Genesis
	genesisHead [32]byte
	entries     []chainedEntry

	graph        lineage.Graph
	groups       []group
	epochs       []*Epoch
	epochsByKey  map[epochKey]*Epoch
	prunedEpochs []*Epoch
	memberships  membershipIndex

	evidence         []*LoggedEvidence
	evidenceBySigner map[certificate.PublicKey]*LoggedEvidence
	revocations      []string
	revokedNodes     []topology.NodeID
	isRevoked        map[string]bool

	lastBarrierID uint64
	barriers      []*pendingBarrier // in ascending order of ID
	isEdgePending map[lineage.Edge]bool
}

// NewState returns the state of an empty log.
func NewState(genesis Genesis) *State {
	s := &State{genesis: genesis, groups: make([]group, genesis.GroupCount)}
	s.genesisHead = sha256.Sum256(codec.Append(append(make([]byte, 0, 96), genesisDomain...), &s.genesis))
	return s
}

// Append adds an encoded Entry to the log and keeps the bytes without copying
// them. It verifies every signature and proof; an invalid or redundant item has
// no effect. It fails, and changes nothing, only if the bytes do not decode.
func (s *State) Append(encoded []byte) error {
	return s.AppendWithVerifiedProofs(encoded, func(*certificate.Evidence) bool { return false })
}

// AppendWithVerifiedProofs is Append without a second check of known proofs.
// isVerified may be true only for a proof that has passed VerifyForMesh.
func (s *State) AppendWithVerifiedProofs(encoded []byte, isVerified func(*certificate.Evidence) bool) error {
	var entry Entry
	if err := codec.Decode(encoded, &entry); err != nil {
		return fmt.Errorf("registry log entry %d: %w", s.Size(), err)
	}
	head := s.Checkpoint().Head
	hash := sha256.New()
	hash.Write(head[:])
	hash.Write(encoded)
	hash.Sum(head[:0])
	s.entries = append(s.entries, chainedEntry{encoded: encoded, head: head})

	// Markers come first, so that none can complete a barrier of its own entry.
	for _, barrierID := range entry.Markers {
		s.applyMarker(barrierID)
	}
	for _, signed := range entry.Updates {
		var update Update
		if s.genesis.Anchor.Open(signed, &update) != nil {
			continue
		}
		if change, err := s.prepareChange(&update); err == nil && change.status == UpdateNew {
			s.applyChange(change)
		}
	}
	for index := range entry.Evidence {
		proof := &entry.Evidence[index]
		if s.FindEvidence(proof.PublicKey) == nil && (isVerified(proof) || proof.VerifyForMesh(s.genesis.Anchor.Mesh) == nil) {
			s.applyEvidence(proof)
		}
	}
	return nil
}

// Size returns the number of entries.
func (s *State) Size() uint64 { return uint64(len(s.entries)) }

// Checkpoint identifies the whole log.
func (s *State) Checkpoint() Checkpoint { return s.CheckpointAt(s.Size()) }

// CheckpointAt identifies the first size entries, where size is at most Size.
func (s *State) CheckpointAt(size uint64) Checkpoint {
	if size == 0 {
		return Checkpoint{Head: s.genesisHead}
	}
	return Checkpoint{Size: size, Head: s.entries[size-1].head}
}

// GetEntry returns the encoded entry at index, which must be below Size.
func (s *State) GetEntry(index uint64) []byte { return s.entries[index].encoded }

// FindEpoch returns a committee epoch, or nil if it is not registered.
func (s *State) FindEpoch(committee string, epoch uint64) *Epoch {
	return s.epochsByKey[epochKey{committee, epoch}]
}

// Epochs returns all epochs in registration order, indexed by Epoch.ID.
func (s *State) Epochs() []*Epoch { return slices.Clip(s.epochs) }

// Resolve returns the lineage relations among the members of epoch. The result
// is cached until an ancestor of a member gets a new parent.
func (s *State) Resolve(epoch *Epoch) *lineage.Relations {
	if epoch.relations == nil {
		s.cacheRelations(epoch)
	}
	return epoch.relations
}

func (s *State) cacheRelations(epoch *Epoch) {
	var nodes [certificate.MaxMembers]lineage.Node
	for index := range epoch.Members {
		nodes[index], _ = s.graph.FindNode(epoch.Members[index].ID)
	}
	epoch.relations = s.graph.Relate(nodes[:len(epoch.Members)])
}

// Lineage returns the lineage graph.
func (s *State) Lineage() *lineage.Graph { return &s.graph }

// FindSignerID returns the lineage ID under which publicKey is declared.
func (s *State) FindSignerID(publicKey certificate.PublicKey) (string, bool) {
	if node, found := s.graph.FindSigner(publicKey); found {
		return s.graph.GetID(node), true
	}
	return "", false
}

// IsNodeRevoked reports whether the log revokes the name of node.
func (s *State) IsNodeRevoked(node topology.NodeID) bool {
	return slices.Contains(s.revokedNodes, node)
}

// Revocations returns the revoked identity names in log order.
func (s *State) Revocations() []string { return slices.Clip(s.revocations) }

// GroupCount returns the number of groups, drained ones included.
func (s *State) GroupCount() int { return len(s.groups) }

// IsDrained reports whether the group gets no stripes of new epochs.
func (s *State) IsDrained(id topology.GroupID) bool { return s.getGroup(id).isDrained }

// GetRestoreID returns the ID of the group's last restore, or 0.
func (s *State) GetRestoreID(id topology.GroupID) uint64 { return s.getGroup(id).restoreID }

// getGroup returns the zero group for an ID that the log has not added yet.
func (s *State) getGroup(id topology.GroupID) group {
	if int(id) >= len(s.groups) {
		return group{}
	}
	return s.groups[id]
}

// GetPrunedRanges returns a new map from Epoch.ID to the last pruned round.
func (s *State) GetPrunedRanges() map[uint32]uint64 {
	ranges := make(map[uint32]uint64, len(s.prunedEpochs))
	for _, epoch := range s.prunedEpochs {
		ranges[epoch.ID] = epoch.logged.pruned.last
	}
	return ranges
}

// setMapEntry allocates the map on first use, which keeps NewState cheap.
func setMapEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = make(map[K]V)
	}
	(*entries)[key] = value
}
