package registry

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const genesisDomain = "qcmesh/registry-log/v1\n"

// entrySummary is what a State keeps of an entry.
type entrySummary struct {
	head [32]byte
	// epochCount is EpochCount after the entry.
	epochCount uint32
}

// UpdateHash is the first 8 bytes of the SHA-256 of a signed update.
type UpdateHash [8]byte

// HashUpdate returns the hash that identifies signed.
func HashUpdate(signed authority.Signed) UpdateHash {
	digest := sha256.Sum256(signed)
	return UpdateHash(digest[:len(UpdateHash{})])
}

// LoggedUpdate identifies an update in the entry at LogSize-1.
type LoggedUpdate struct {
	LogSize uint64
	Hash    UpdateHash
	// IsValid means that the state has had all of the update's facts since that entry.
	IsValid bool
}

// State is everything that follows from a registry log, without its entries. It is
// not safe for concurrent use, even by readers. Callers must not modify what its methods return.
type State struct {
	genesis     Genesis
	genesisHead [32]byte
	entries     []entrySummary
	updates     []LoggedUpdate
	// authorityChain is the longest that an update has carried.
	authorityChain authority.Chain

	graph  lineage.Graph
	groups []group
	epochs epochTable
	// everMembers has the signers of all epochs, compacted ones included.
	everMembers  nodeSet
	memberships  membershipIndex
	pruneVersion uint64
	// compactedEpoch stands in for all compacted epochs. Its Version is that of the last compaction.
	compactedEpoch Epoch
	views          viewCache
	// currentIDs caches listCurrentIDs, and is nil after a registration or a seal.
	currentIDs    []uint32
	unknownEpochs unknownEpochs
	rollback      rollbackHistory
	suspension    suspensionState
	// earlierSeals is nil unless seals are tracked. It has, by ID, the sealed rounds that changed epochs had before.
	earlierSeals map[uint32]roundPrefix
	untakenSeals []EarlierSeal

	evidence         []*LoggedEvidence
	evidenceBySigner map[certificate.PublicKey]*LoggedEvidence
	revocations      []string
	revokedNodes     []topology.NodeID
	isRevoked        map[string]bool
	revokedLineage   revocationTable

	lastBarrierID uint64
	barriers      []*pendingBarrier // in ascending order of ID
	isEdgePending map[lineage.Edge]bool
}

// NewState returns the state of an empty log.
func NewState(genesis Genesis) *State {
	s := &State{genesis: genesis, groups: make([]group, genesis.GroupCount)}
	s.compactedEpoch = Epoch{ID: CompactedEpochID, logged: compactedClosure.logged}
	s.genesisHead = sha256.Sum256(codec.Append(append(make([]byte, 0, 96), genesisDomain...), &s.genesis))
	return s
}

// Append adds an encoded Entry to the log and does not keep the bytes. It verifies
// every signature and proof; an invalid or redundant item has no effect. It fails,
// and changes nothing, only if the bytes do not decode.
func (s *State) Append(encoded []byte) error {
	return s.AppendWithVerifiedProofs(encoded, func(*certificate.Evidence) bool { return false })
}

// AppendWithVerifiedProofs is Append without a second check of known proofs.
// isVerified may be true only for a proof that has passed VerifyForMesh.
func (s *State) AppendWithVerifiedProofs(encoded []byte, isVerified func(*certificate.Evidence) bool) error {
	return s.appendEntry(encoded, isVerified, func(*Update, error) {})
}

// AppendAndReport is Append that calls report for each update, with its error or else with
// those of its facts, other than lineage, that were not stored yet.
func (s *State) AppendAndReport(encoded []byte, report func(facts *Update, err error)) error {
	return s.appendEntry(encoded, func(*certificate.Evidence) bool { return false }, report)
}

func (s *State) appendEntry(encoded []byte, isVerified func(*certificate.Evidence) bool, report func(*Update, error)) error {
	var entry Entry
	if err := codec.Decode(encoded, &entry); err != nil {
		return fmt.Errorf("registry log entry %d: %w", s.Size(), err)
	}
	s.entries = append(s.entries, entrySummary{head: s.Checkpoint().Extend(encoded).Head})

	// Markers come first, so that none can complete a barrier of its own entry.
	s.applyMarkers(entry.Markers)
	for _, signed := range entry.Updates {
		facts, err := s.applyUpdate(signed)
		report(facts, err)
		if errors.Is(err, authority.ErrSuperseded) || errors.Is(err, authority.ErrConflict) {
			continue // Commands copy listed updates to the journal, and a restore would sign this one anew.
		}
		isValid := err == nil
		s.updates = append(s.updates, LoggedUpdate{LogSize: s.Size(), Hash: HashUpdate(signed), IsValid: isValid})
	}
	for index := range entry.Evidence {
		proof := &entry.Evidence[index]
		if s.FindEvidence(proof.PublicKey) == nil && (isVerified(proof) || proof.VerifyForMesh(s.genesis.Anchor.Mesh) == nil) {
			s.applyEvidence(proof)
		}
	}
	s.entries[len(s.entries)-1].epochCount = s.epochs.count
	s.refreshStaleViews()
	s.memberships.rebuildIfDoubled(&s.epochs)
	return nil
}

func (s *State) applyUpdate(signed authority.Signed) (facts *Update, err error) {
	var update Update
	chain, err := s.genesis.Anchor.OpenCurrent(s.authorityChain, signed, &update)
	if err != nil {
		return nil, err
	}
	s.authorityChain = chain
	change, err := s.prepareChange(&update)
	if err != nil {
		return nil, err
	}
	if change.status == UpdateNew {
		s.applyChange(change)
	}
	return &change.facts, nil
}

// GetAuthorityChain returns the chain that the next update must extend.
func (s *State) GetAuthorityChain() authority.Chain { return s.authorityChain }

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

// ListUpdates returns the log's updates in order.
func (s *State) ListUpdates() []LoggedUpdate { return slices.Clip(s.updates) }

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
	epoch.relations = s.graph.Relate(s.appendMemberNodes(nodes[:0], epoch))
}

func (s *State) appendMemberNodes(nodes []lineage.Node, epoch *Epoch) []lineage.Node {
	for index := range epoch.Members {
		node, _ := s.graph.FindNode(epoch.Members[index].ID)
		nodes = append(nodes, node)
	}
	return nodes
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

// GetGroupUsage returns how many epochs have a stripe on the group.
func (s *State) GetGroupUsage(id topology.GroupID) GroupUsage { return s.getGroup(id).usage }

// getGroup returns the zero group for an ID that the log has not added yet.
func (s *State) getGroup(id topology.GroupID) group {
	if int(id) >= len(s.groups) {
		return group{}
	}
	return s.groups[id]
}

// setMapEntry allocates the map on first use, which keeps NewState cheap.
func setMapEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = make(map[K]V)
	}
	(*entries)[key] = value
}
