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

// State is everything that follows from a registry log, without its entries. It is not safe for concurrent use,
// even by readers. Callers must not modify its fields, or what its methods and theirs return.
//
// Each exported field answers the queries about its own facts. State applies entries to them, and answers
// the queries that need several.
type State struct {
	Signers     SignerTable
	Epochs      EpochTable
	Groups      GroupTable
	Barriers    BarrierList
	Identities  IdentityRevocations
	LostUpdates LostUpdates
	Seals       SealTracker

	genesis     Genesis
	genesisHead [32]byte
	entries     []entrySummary
	updates     []LoggedUpdate
	// authorityChain is the longest that an update has carried.
	authorityChain authority.Chain
	suspension     suspensionState
	// compactedEpoch stands in for all compacted epochs. Its Version is that of the last compaction.
	compactedEpoch Epoch
	views          viewCache
	// observePrune, unless nil, and watchedGroup are the arguments of WatchPrunes. No snapshot has them.
	observePrune func()
	watchedGroup topology.GroupID
}

// WatchPrunes makes each later entry call observe before it prunes rounds of an epoch with a stripe on group.
func (s *State) WatchPrunes(group topology.GroupID, observe func()) {
	s.watchedGroup, s.observePrune = group, observe
}

// NewState returns the state of an empty log.
func NewState(genesis Genesis) *State {
	s := &State{genesis: genesis, Groups: GroupTable{make([]group, genesis.GroupCount)}}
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
	s.Groups.bindGroups(entry.Bindings)
	s.Groups.bindGroups([]Binding{{Group: topology.RegistryGroup, ID: ReservedFirstStartID}}) // Any entry is history of that group.
	for _, signed := range entry.Updates {
		facts, err := s.applyUpdate(signed, entry.Bindings)
		report(facts, err)
		if errors.Is(err, authority.ErrSuperseded) || errors.Is(err, authority.ErrConflict) {
			continue // Commands copy listed updates to the journal, and a restore would sign this one anew.
		}
		isValid := err == nil
		s.updates = append(s.updates, LoggedUpdate{LogSize: s.Size(), Hash: HashUpdate(signed), IsValid: isValid})
	}
	for index := range entry.Evidence {
		proof := &entry.Evidence[index]
		if s.Signers.FindEvidence(proof.PublicKey) == nil && (isVerified(proof) || proof.VerifyForMesh(s.genesis.Anchor.Mesh) == nil) {
			s.applyEvidence(proof)
		}
	}
	s.entries[len(s.entries)-1].epochCount = s.Epochs.count
	s.refreshStaleViews()
	s.Epochs.memberships.rebuildIfDoubled(&s.Epochs)
	return nil
}

func (s *State) applyUpdate(signed authority.Signed, bindings []Binding) (facts *Update, err error) {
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
		s.applyChange(change, bindings)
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

// Lineage returns the lineage graph.
func (s *State) Lineage() *lineage.Graph { return &s.Signers.graph }

// GroupCount returns the number of groups, drained ones included.
func (s *State) GroupCount() int { return len(s.Groups.groups) }

// setMapEntry allocates the map on first use, which keeps NewState cheap.
func setMapEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = make(map[K]V)
	}
	(*entries)[key] = value
}
