package registry

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Member is a signer in a committee.
type Member struct {
	ID        string
	PublicKey certificate.PublicKey
}

// CompactedEpochID is the ID of every compacted epoch: one whose prune of all rounds is
// stored. Such an epoch has no records, so it needs no key space of its own.
const CompactedEpochID uint32 = 1<<32 - 1<<16

// Epoch is a registered committee epoch. Only its State modifies it, and keeps it
// up to date for as long as any caller holds it. The fields from ID to Stripes are
// immutable, so any goroutine may read them and call FindMember.
type Epoch struct {
	// ID ascends in registration order, or is CompactedEpochID.
	ID        uint32
	Name      string
	Number    uint64
	Threshold int
	Members   []Member
	// Stripes of a compacted epoch are the first undrained groups, since any group can refuse.
	Stripes topology.Stripes

	// Version is the log size just after the last entry that affects the epoch:
	// its registration, evidence against a member or its revocation, a seal, a prune, a restore,
	// or a new parent of a member's ancestor. Markers do not change it. For a
	// compacted epoch it may be any later size.
	Version uint64
	// Accused holds the members with evidence in the log.
	Accused bitset.Set
	// Quarantined is the subset of Accused whose evidence is stored.
	Quarantined bitset.Set
	// Revoked holds the members that the log revokes, and StoredRevoked those whose revocation is stored.
	// Unlike accused members, they still have their statements recorded, so that a conflict becomes evidence.
	Revoked, StoredRevoked bitset.Set
	// RestoredGroups lists the stripes that may have lost records of the epoch.
	RestoredGroups []topology.GroupID

	definition packedDefinition
	logged     closedRounds
	relations  *lineage.Relations // nil until resolved
	resolution *Resolution        // the one that will set relations, or nil
}

// FindMember returns the index of the member with publicKey, or -1.
func (e *Epoch) FindMember(publicKey *certificate.PublicKey) int {
	prefix := binary.LittleEndian.Uint64(publicKey[:])
	members := e.Members
	for index := range members {
		candidate := &members[index].PublicKey
		if binary.LittleEndian.Uint64(candidate[:]) == prefix && *candidate == *publicKey {
			return index
		}
	}
	return -1
}

// IsSealed reports whether the log holds a seal that covers round.
func (e *Epoch) IsSealed(round uint64) bool { return e.logged.sealed.contains(round) }

// IsPruned reports whether the log holds a prune that covers round.
func (e *Epoch) IsPruned(round uint64) bool { return e.logged.pruned.contains(round) }

// IsRestored reports whether any stripe may have lost records of the epoch.
func (e *Epoch) IsRestored() bool { return len(e.RestoredGroups) > 0 }

// MayLackHistory reports whether the record at round was pruned, or may have been
// lost because its group was restored.
func (e *Epoch) MayLackHistory(round uint64) bool {
	key := certificate.Key{Committee: e.Name, Epoch: e.Number, Round: round}
	return e.IsPruned(round) || slices.Contains(e.RestoredGroups, e.Stripes.Locate(key))
}

// GetLastSealedRound returns the highest sealed round, or false if there is none.
func (e *Epoch) GetLastSealedRound() (uint64, bool) { return e.logged.sealed.last, e.IsSealed(0) }

// GetLastPrunedRound returns the highest pruned round, or false if there is none.
func (e *Epoch) GetLastPrunedRound() (uint64, bool) { return e.logged.pruned.last, e.IsPruned(0) }

type epochKey struct {
	name   string
	number uint64
}

func (k epochKey) String() string { return fmt.Sprintf("committee %q epoch %d", k.name, k.number) }

// closedRounds is the sealed and the pruned part of an epoch.
type closedRounds struct{ sealed, pruned roundPrefix }

func (r closedRounds) join(other closedRounds) closedRounds {
	return closedRounds{sealed: r.sealed.join(other.sealed), pruned: r.pruned.join(other.pruned)}
}

// roundPrefix is the rounds from 0 to last. The zero value is empty.
type roundPrefix struct {
	last      uint64
	hasRounds bool
}

func newRoundPrefix(last uint64) roundPrefix { return roundPrefix{last: last, hasRounds: true} }

func (p roundPrefix) contains(round uint64) bool { return p.hasRounds && round <= p.last }

func (p roundPrefix) join(other roundPrefix) roundPrefix {
	return roundPrefix{last: max(p.last, other.last), hasRounds: p.hasRounds || other.hasRounds}
}
