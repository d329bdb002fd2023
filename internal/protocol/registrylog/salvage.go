package registrylog

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// salvageScanCount is the number of summaries that the scan of a salvaged store holds at once.
const salvageScanCount = 4096

var orphansKey = storage.Key{Space: host.SpaceOrphans}

// salvageState covers what a salvage has kept behind a lost entry or proof.
//
// A record is stored under its epoch's ID, which is an index in the log. If the entry
// that registered the epoch is lost, the record is an orphan, and a restore can give its ID
// to another epoch. The record's signatures show whether it has.
type salvageState struct {
	// orphans has, for each epoch ID that the log lacks, the key of one verified record if there is one. An unverified record only
	// reserves the ID: it may be forged, and under another epoch it counts as forged.
	orphans []storage.Key
	// proofs may exist nowhere else. They wait for saveSalvageState.
	proofs []certificate.Evidence
}

func (s *salvageState) Code(c *codec.Coder) {
	codec.Slice(c, &s.orphans, func(key *storage.Key, c *codec.Coder) {
		codec.Uint(c, &key.Space)
		codec.Uint(c, &key.Round)
	})
}

func (e *EntryStore) loadSalvageState() {
	h, s := e.host, &e.salvage
	if h.Store.GetOrigin() == storage.OriginSalvaged {
		e.scanSalvagedStore()
		return
	}
	h.Load(orphansKey, s)
	// An entry is stored only after checkOrphans.
	s.orphans = slices.DeleteFunc(s.orphans, func(key storage.Key) bool { return key.Space < h.Registry.EpochCount() })
}

func (e *EntryStore) scanSalvagedStore() {
	h, s, isSampled := e.host, &e.salvage, make(map[uint32]bool)
	selection := storage.Selection{HasSpace: func(space uint32) bool {
		return space == host.SpaceProofs || space == host.SpaceRegistryLog || space < host.FirstMetadataSpace && space >= h.Registry.EpochCount()
	}}
	for cursor, end := (storage.ScanCursor{}), h.GetDurableEnd(); cursor.Position < end && h.Err() == nil; {
		var page []storage.Summary
		var err error
		if page, cursor, err = h.Store.ScanSelected(selection, cursor, end, salvageScanCount); err != nil {
			h.Fail(fmt.Errorf("scan the salvaged store: %w", err))
		}
		for _, summary := range page {
			switch key := summary.Key; {
			case key.Space == host.SpaceProofs:
				if proof, isFound := e.proofs.LoadSalvaged(key); isFound {
					s.proofs = append(s.proofs, proof)
				}
			case key.Space == host.SpaceRegistryLog && key.Round >= h.Registry.Size():
				if entry := new(StoredEntry); h.Load(key, entry) {
					s.proofs = append(s.proofs, listEntryProofs(entry.Data)...)
				}
			case key.Space < host.FirstMetadataSpace && key.Space >= h.Registry.EpochCount() && !isSampled[key.Space]:
				if orphan := new(record.Stored); h.Load(key, orphan) && len(orphan.Record.Sets) > 0 {
					if _, isReserved := isSampled[key.Space]; !isReserved || !orphan.IsUnverified {
						s.orphans, isSampled[key.Space] = append(s.orphans, key), !orphan.IsUnverified
					}
				}
			}
		}
	}
}

func (e *EntryStore) saveSalvageState() {
	if e.host.Store.GetOrigin() != storage.OriginSalvaged {
		return
	}
	if e.HasWithheldTail() {
		e.acceptor.ReplaceStored(e.tail.acceptor)
	} else {
		e.acceptor.ReplaceStored(e.acceptor.GetState())
	}
	e.saveScanResults()
}

func (e *EntryStore) saveScanResults() {
	s := &e.salvage
	e.host.Put(orphansKey, 0, s)
	e.proofs.AdoptProofs(s.proofs)
	s.proofs = nil
}

// GetMinNextEpochID returns the lowest epoch ID above those of all orphans.
func (e *EntryStore) GetMinNextEpochID() (id uint32) {
	for _, key := range e.salvage.orphans {
		id = max(id, key.Space+1)
	}
	return id
}

// checkOrphans sets the store aside if the last entry has given an orphan's ID to another epoch.
func (e *EntryStore) checkOrphans() {
	h, s := e.host, &e.salvage
	s.orphans = slices.DeleteFunc(s.orphans, func(key storage.Key) bool {
		if key.Space >= h.Registry.EpochCount() {
			return false
		}
		epoch, orphan := h.FindEpoch(key), new(record.Stored)
		if epoch.ID != registry.CompactedEpochID && h.Load(key, orphan) && !orphan.IsUnverified && !e.isSignedFor(epoch, key.Round, &orphan.Record.Sets[0]) {
			e.failAsObsolete(fmt.Errorf("epoch ID %d is %s/%d, but its salvaged records are of another epoch", key.Space, epoch.Name, epoch.Number), 0)
		}
		return true
	})
}

// isSignedFor reports whether set has only statements of epoch's members for round.
func (e *EntryStore) isSignedFor(epoch *registry.Epoch, round uint64, set *record.StatementSet) bool {
	key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: round}
	signed := certificate.AppendSignedBytes(nil, e.host.Genesis.Anchor.Mesh, key, set.Digest)
	for index := range set.Members.All() {
		if index >= len(epoch.Members) ||
			!signature.Verify((*[32]byte)(&epoch.Members[index].PublicKey), signed, (*certificate.SignatureBytes)(set.GetSignature(index))) {
			return false
		}
	}
	return true
}
