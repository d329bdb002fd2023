package registry

import (
	"bytes"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// The format version must change with the layout below, and with any change to
// what a log derives. A reader that rejects a snapshot replays the log instead.
const snapshotFormatVersion = 9

// AppendSnapshot appends an encoding of the whole state to buffer. Equal logs give
// equal bytes, so nodes can vouch for each other's snapshots by a digest.
func (s *State) AppendSnapshot(buffer []byte) []byte { return codec.Append(buffer, (*snapshot)(s)) }

// LoadSnapshot returns the state that AppendSnapshot encoded. It checks the format
// version and the mesh, but not the content: the caller must authenticate data.
func LoadSnapshot(genesis Genesis, data []byte) (*State, error) {
	s := NewState(genesis)
	if err := codec.Decode(data, (*snapshot)(s)); err != nil {
		return nil, fmt.Errorf("registry snapshot: %w", err)
	}
	s.Epochs.memberships.rebuild(&s.Epochs)
	return s, nil
}

// snapshot is a State without its indexes and caches, which decoding rebuilds.
type snapshot State

func (p *snapshot) Code(c *codec.Coder) {
	s := (*State)(p)
	version, genesisHead := snapshotFormatVersion, s.genesisHead
	if codec.Uint(c, &version); version != snapshotFormatVersion {
		c.Fail("format version is %d, expected %d", version, snapshotFormatVersion)
	}
	c.Array(genesisHead[:])
	if genesisHead != s.genesisHead {
		c.Fail("genesis hash is %x, expected %x", genesisHead, s.genesisHead)
	}
	codec.Slice(c, &s.entries, func(entry *entrySummary, c *codec.Coder) {
		c.Array(entry.head[:])
		codec.Uint(c, &entry.epochCount)
	})
	codec.Slice(c, &s.updates, func(update *LoggedUpdate, c *codec.Coder) {
		codec.Uint(c, &update.LogSize)
		c.Array(update.Hash[:])
		c.Bool(&update.IsValid)
	})
	s.authorityChain.Code(c)
	s.Signers.graph.Code(c)
	codec.Slice(c, &s.Groups.groups, (*group).Code)
	s.Epochs.codeRows(c)
	codeOwnedBytes(c, (*[]byte)(&s.Epochs.everMembers))
	codec.Uint(c, &s.Epochs.pruneVersion)
	codec.Uint(c, &s.compactedEpoch.Version)
	s.Epochs.unknownEpochs.Code(c)
	codec.Slice(c, &s.Epochs.skippedIDs, (*idRange).Code)
	codeUpdateHashes(c, &s.LostUpdates.lost)
	codeUpdateHashes(c, &s.LostUpdates.resolved)
	s.suspension.Code(c)
	if c.IsDecoding() {
		s.suspension = newSuspensionState(s.suspension.Suspension)
	}
	s.Signers.codeEvidence(c)
	s.Identities.codeRevocations(c)
	codec.Uint(c, &s.Barriers.lastID)
	codePointers(c, &s.Barriers.pending, func(barrier *pendingBarrier) { s.Barriers.codeBarrier(barrier, &s.Signers, c) })
	codec.Slice(c, (*[]LineageRevocation)(&s.Signers.revokedLineage), (*LineageRevocation).Code)
	for _, barrier := range s.Barriers.pending {
		codeIntegers(c, &barrier.revokedLineage)
	}
}

func codePointers[T any](c *codec.Coder, values *[]*T, codeValue func(*T)) {
	codec.Slice(c, values, func(pointer **T, _ *codec.Coder) {
		if *pointer == nil {
			*pointer = new(T)
		}
		codeValue(*pointer)
	})
}

func (t *SignerTable) codeEvidence(c *codec.Coder) {
	codePointers(c, &t.evidence, func(logged *LoggedEvidence) {
		codec.Evidence(&logged.Evidence, c)
		c.Bool(&logged.Stored)
		if c.IsDecoding() {
			setMapEntry(&t.evidenceBySigner, logged.PublicKey, logged)
		}
	})
}

func (r *IdentityRevocations) codeRevocations(c *codec.Coder) {
	names := r.names
	codeStrings(c, &names)
	if c.IsDecoding() {
		for _, name := range names {
			r.addRevocation(name)
		}
	}
}

func (l *BarrierList) codeBarrier(barrier *pendingBarrier, signers *SignerTable, c *codec.Coder) {
	codec.Uint(c, &barrier.ID)
	codec.Uint(c, &barrier.Size)
	codeIntegers(c, &barrier.Groups)
	hasEvidence, logged := barrier.evidence != nil, new(LoggedEvidence)
	if hasEvidence {
		logged = barrier.evidence
	}
	c.Bool(&hasEvidence)
	if hasEvidence {
		c.Array(logged.PublicKey[:])
		barrier.evidence = signers.FindEvidence(logged.PublicKey)
	}
	codec.Slice(c, &barrier.edges, func(edge *lineage.Edge, c *codec.Coder) {
		edge.Code(c)
		if c.IsDecoding() {
			setMapEntry(&l.isEdgePending, *edge, true)
		}
	})
	codec.Slice(c, &barrier.ranges, func(pending *pendingRanges, c *codec.Coder) {
		codec.Uint(c, &pending.epochID)
		pending.rounds.Code(c)
	})
	codec.Slice(c, &barrier.restores, (*Restore).Code)
}

func (g *group) Code(c *codec.Coder) {
	codec.Uint(c, &g.usage.EpochCount)
	codec.Uint(c, &g.usage.UnprunedEpochCount)
	codec.Uint(c, &g.usage.OpenEpochCount)
	c.Bool(&g.isDrained)
	codec.Uint(c, &g.restoreID)
	codec.Uint(c, &g.storedRestoreID)
	g.firstStartID.Code(c)
	c.Bool(&g.isBound)
}

// codeOwnedBytes is Coder.Bytes for a value that must not keep the snapshot in memory.
func codeOwnedBytes(c *codec.Coder, value *[]byte) {
	c.Bytes(value)
	if c.IsDecoding() {
		*value = bytes.Clone(*value)
	}
}
