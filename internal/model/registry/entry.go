// Package registry is the state that every verifier derives from the registry
// log: lineage, committee epochs and their placement, seals, prunes, evidence,
// revocations and barriers. It does no I/O and reads no clock, so equal logs
// give equal states.
//
// A state's size follows the epochs that are not pruned (table.go), and a snapshot
// of it replaces the replay of the log (snapshot.go).
//
// In the notation of package codec, a log entry is
//
//	Uint   format version: 3 if an update has RevokedSigners, 2 if one has RollbackFacts or a Suspension, and otherwise 1
//	Slice  updates, each the Bytes of an authority-signed Update
//	Slice  proofs of equivocation
//	Slice  markers, each the Uint ID of a completed barrier
//
// An entry with bindings has them in front of all that:
//
//	Uint   4
//	Slice  bindings, each the Uint of a group and the 8 bytes of a FirstStartID
//
// The log's head is a hash chain:
//
//	head(0)   = SHA-256("qcmesh/registry-log/v1\n" | Genesis)
//	head(n+1) = SHA-256(head(n) | entry n)
package registry

import (
	"crypto/sha256"
	"math"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// MaxUpdateBytes is the size of the largest signed update that a node admits.
	MaxUpdateBytes = 512 << 10
	// MaxGroupCount bounds Update.GroupCount and Committee.StripeCount.
	MaxGroupCount = 1 << 14
	// DefaultStripeCount applies to a committee whose StripeCount is 0.
	// It keeps the busiest of 120 groups near 1.2 times the mean (journal/decisions/scaling.md).
	// It is part of the log format: another value would move the keys of existing epochs.
	DefaultStripeCount = 48
	// AllRounds is the ThroughRound of a range that covers a whole epoch.
	AllRounds uint64 = math.MaxUint64
)

// Extension is the last optional part in the encoding of an Update. It is also an entry's format version minus one: a
// release that cannot decode the update must stop at its entry, or it would skip the update as invalid.
type Extension uint8

// Each extension includes the fields of the earlier ones.
const (
	NoExtension Extension = iota
	RollbackExtension
	RevokedSignersExtension
)

// Genesis is what all nodes of a mesh agree on before the first entry.
type Genesis struct {
	Anchor               authority.Anchor
	Replicas, GroupCount int
}

// Code implements codec.Value.
func (g *Genesis) Code(c *codec.Coder) {
	c.String(&g.Anchor.Mesh)
	c.Array(g.Anchor.PublicKey[:])
	codec.Uint(c, &g.Replicas)
	codec.Uint(c, &g.GroupCount)
	// The encoding is only hashed. A node whose configuration lacks the key therefore belongs to another mesh.
	if g.Anchor.HasRecoveryKey() {
		c.Array(g.Anchor.RecoveryKey[:])
	}
}

// Checkpoint identifies a prefix of the log.
type Checkpoint struct {
	Size uint64
	Head [32]byte
}

// Code implements codec.Value.
func (p *Checkpoint) Code(c *codec.Coder) {
	codec.Uint(c, &p.Size)
	c.Array(p.Head[:])
}

// Extend returns the checkpoint of the log that has entry after the prefix p.
func (p Checkpoint) Extend(entry []byte) Checkpoint {
	hash := sha256.New()
	hash.Write(p.Head[:])
	hash.Write(entry)
	return Checkpoint{Size: p.Size + 1, Head: [32]byte(hash.Sum(nil))}
}

// Entry is one element of the log: a batch of independent items. Markers and
// bindings take effect first, then updates, then evidence.
type Entry struct {
	Bindings []Binding
	Updates  []authority.Signed
	Evidence []certificate.Evidence
	// Markers holds the IDs of completed barriers of earlier entries.
	Markers []uint64
	// Extension is the highest among Updates.
	Extension Extension
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	const maxVersion, bindingsVersion = int(RevokedSignersExtension) + 1, 4
	version := int(e.Extension) + 1
	if c.IsDecoding() {
		e.Bindings = nil
	} else if len(e.Bindings) > 0 {
		version = bindingsVersion
	}
	if codec.Uint(c, &version); version == bindingsVersion {
		if codec.Slice(c, &e.Bindings, (*Binding).Code); len(e.Bindings) == 0 {
			c.Fail("registry entry has format version %d, and no bindings", version)
		}
		version = int(e.Extension) + 1
		codec.Uint(c, &version)
	}
	if version < 1 || version > maxVersion {
		c.Fail("registry entry has format version %d, expected 1 to %d", version, bindingsVersion)
	}
	if c.IsDecoding() {
		e.Extension = Extension(version - 1)
	}
	codec.Slice(c, &e.Updates, func(signed *authority.Signed, c *codec.Coder) { c.Bytes(signed) })
	codec.Slice(c, &e.Evidence, codec.Evidence)
	codeIntegers(c, &e.Markers)
}

// Update is a set of facts from the authority. It applies atomically or not at
// all, and applying it again changes nothing.
type Update struct {
	Lineage    []Declaration
	Committees []Committee
	// Seals end acceptance in their ranges. Prunes free sealed ranges.
	Seals, Prunes []Range
	// GroupCount raises the number of groups. A lower value changes nothing.
	GroupCount int
	// Drains lists groups that get no stripes of later epochs.
	Drains []topology.GroupID
	// Revocations lists identity names.
	Revocations []string
	Restores    []Restore
	Rollback    RollbackFacts
	// Suspension is encoded only if it has an ID, so that other updates keep their first format.
	Suspension Suspension
	// RevokedSigners lists lineage IDs. None of them, and none of their present or future descendants, counts again.
	// It is encoded only if it is not empty.
	RevokedSigners []string
}

// SigningDomain implements authority.Document.
func (*Update) SigningDomain() string { return "qcmesh/registry-update/v1" }

// Code implements codec.Value.
func (u *Update) Code(c *codec.Coder) {
	codec.Slice(c, &u.Lineage, (*Declaration).Code)
	codec.Slice(c, &u.Committees, (*Committee).Code)
	codec.Slice(c, &u.Seals, (*Range).Code)
	codec.Slice(c, &u.Prunes, (*Range).Code)
	codec.Uint(c, &u.GroupCount)
	codeIntegers(c, &u.Drains)
	codeStrings(c, &u.Revocations)
	codec.Slice(c, &u.Restores, (*Restore).Code)
	if c.IsDecoding() {
		u.Rollback, u.Suspension, u.RevokedSigners = RollbackFacts{}, Suspension{}, nil
	}
	if c.HasInput() || u.GetExtension() != NoExtension {
		u.Rollback.Code(c)
	}
	if c.HasInput() || u.Suspension.ID != 0 || len(u.RevokedSigners) > 0 {
		u.Suspension.Code(c)
	}
	if c.HasInput() || len(u.RevokedSigners) > 0 {
		codeStrings(c, &u.RevokedSigners) // No valid ID ends with RoutineUpdateSuffix.
	}
}

// GetExtension returns the value for the entry that has u.
func (u *Update) GetExtension() Extension {
	switch {
	case len(u.RevokedSigners) > 0:
		return RevokedSignersExtension
	case !u.Rollback.IsEmpty() || u.Suspension.ID != 0:
		return RollbackExtension
	}
	return NoExtension
}

// RoutineUpdateSuffix is the encoding of zero revocations and zero restores, the last two lists of an
// Update. An encoded Update ends with it exactly if it has neither, and no Extension, apart from an ineffective restore with ID 0.
const RoutineUpdateSuffix = "\x00\x00"

// Declaration declares a lineage node, or adds parents or a key to one.
type Declaration struct {
	ID      string
	Parents []string
	// PublicKey makes the node a signer. The zero value declares no key.
	PublicKey certificate.PublicKey
}

// HasPublicKey reports whether the declaration includes a key.
func (d *Declaration) HasPublicKey() bool { return d.PublicKey != certificate.PublicKey{} }

// Code implements codec.Value.
func (d *Declaration) Code(c *codec.Coder) {
	c.String(&d.ID)
	codeStrings(c, &d.Parents)
	hasPublicKey := d.HasPublicKey()
	c.Bool(&hasPublicKey)
	if hasPublicKey {
		c.Array(d.PublicKey[:])
	}
}

// Committee defines a committee epoch. The definition is write-once.
type Committee struct {
	Name      string
	Epoch     uint64
	Threshold int
	// Members lists the lineage IDs of signers, in member index order.
	Members []string
	// StripeCount is capped at the number of undrained groups. 0 means
	// DefaultStripeCount.
	StripeCount int
	// Restored registers the epoch as sealed, with an incomplete history. It is
	// not part of the definition, and affects an existing epoch only if the
	// same update seals all of it.
	Restored bool
}

// Code implements codec.Value.
func (m *Committee) Code(c *codec.Coder) {
	c.String(&m.Name)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Threshold)
	codeStrings(c, &m.Members)
	codec.Uint(c, &m.StripeCount)
	c.Bool(&m.Restored)
}

// Range is the rounds from 0 to ThroughRound, inclusive, of a committee epoch.
type Range struct {
	Committee           string
	Epoch, ThroughRound uint64
}

// Code implements codec.Value.
func (r *Range) Code(c *codec.Coder) {
	c.String(&r.Committee)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.ThroughRound)
}

// Restore records that a group may have lost data. If ID exceeds the group's
// last restore ID, it seals, and marks as restored, every epoch registered so
// far that has a stripe on the group.
type Restore struct {
	ID    uint64
	Group topology.GroupID
}

// Code implements codec.Value.
func (r *Restore) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Group)
}

// RestoreOrder lets the processes with the given boot IDs recover from stale
// disks. It goes directly to a group's owners and never into the log.
type RestoreOrder struct {
	Restore
	BootIDs []uint64
	// MinIncarnation is below every incarnation after the restore. See MinRestoreIDStep.
	MinIncarnation uint64
}

// SigningDomain implements authority.Document.
func (*RestoreOrder) SigningDomain() string { return "qcmesh/restore-order/v2" }

// Code implements codec.Value.
func (o *RestoreOrder) Code(c *codec.Coder) {
	o.Restore.Code(c)
	codeIntegers(c, &o.BootIDs)
	codec.Uint(c, &o.MinIncarnation)
}

// LogApproval states that the log which ends at Checkpoint is the mesh's history, although
// only stale disks have it. It goes directly to their nodes and never into the log.
type LogApproval struct{ Checkpoint }

// SigningDomain implements authority.Document.
func (*LogApproval) SigningDomain() string { return "qcmesh/log-approval/v1" }

func codeStrings(c *codec.Coder, values *[]string) {
	codec.Slice(c, values, func(value *string, c *codec.Coder) { c.String(value) })
}

func codeIntegers[T codec.Integer](c *codec.Coder, values *[]T) {
	codec.Slice(c, values, func(value *T, c *codec.Coder) { codec.Uint(c, value) })
}
