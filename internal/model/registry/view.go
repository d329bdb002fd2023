package registry

import (
	"slices"
	"weak"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// spareViewCount is the room in the viewCache beyond an old and a new epoch of every committee.
const spareViewCount = 4096

// viewCache holds the Epoch values that requests use. They are views, built on
// demand from the EpochTable, so an epoch that nobody asks about has none.
type viewCache struct {
	byKey map[epochKey]*Epoch
	byID  map[uint32]*Epoch
	// queue has the values of byKey, oldest first.
	queue []*Epoch
	// byCommittee also has the evicted views that an open request still holds. They
	// must follow the log too, or that request could miss evidence or a seal.
	byCommittee map[committeeIndex][]weak.Pointer[Epoch]
	// stale has the committees that the current entry has changed.
	stale map[committeeIndex]bool
}

// FindEpoch returns a committee epoch, or nil if it is not registered.
func (s *State) FindEpoch(committee string, epoch uint64) *Epoch {
	if view := s.views.byKey[epochKey{committee, epoch}]; view != nil {
		return view
	}
	row, packed, isRegistered := s.Epochs.findEpoch(epochKey{committee, epoch})
	if !isRegistered {
		return nil
	}
	return s.cacheView(s.buildView(epochKey{committee, epoch}, packed, row))
}

// FindEpochByID returns nil for an ID that is not assigned yet. For a compacted epoch
// it returns a stand-in without a name or members, in which all rounds are pruned.
func (s *State) FindEpochByID(id uint32) *Epoch {
	if view := s.views.byID[id]; view != nil {
		return view
	}
	if row := s.Epochs.findRow(id); row != nil {
		return s.cacheView(s.buildRowView(row))
	}
	if id < s.Epochs.count || id == CompactedEpochID {
		return &s.compactedEpoch
	}
	return nil
}

func (s *State) buildRowView(row *epochRow) *Epoch {
	return s.buildView(s.Epochs.getKey(row), row.definition, row)
}

// buildView describes an epoch as of now. Its row is nil if it is compacted.
func (s *State) buildView(key epochKey, packed packedDefinition, row *epochRow) *Epoch {
	d := packed.unpack()
	view := &Epoch{
		ID: CompactedEpochID, Name: key.name, Number: key.number,
		Threshold: int(d.threshold), Members: make([]Member, d.memberCount), definition: packed,
	}
	for index, node := range d.getMembers() {
		publicKey, _ := s.Signers.graph.GetPublicKey(node)
		view.Members[index] = Member{ID: s.Signers.graph.GetID(node), PublicKey: publicKey}
	}
	if row != nil {
		view.ID, view.Stripes = row.id, row.stripes.listGroups()
	} else {
		view.Stripes = s.Groups.listUndrainedGroups(int(d.stripeCount))
	}
	s.refreshView(view)
	return view
}

// refreshView sets the fields that later entries can change.
func (s *State) refreshView(view *Epoch) {
	current := compactedClosure
	view.Version = s.Size()
	if row := s.Epochs.findRow(view.ID); row != nil {
		current, view.Version = row.closure.Value(), row.version
	}
	view.logged, view.RestoredGroups = current.logged, current.restoredGroups.listGroups()
	view.Revoked = s.Signers.SelectRevokedAt(view, s.Size())
	view.StoredRevoked = s.Signers.selectRevokedMembers(view, func(revocation LineageRevocation) bool { return revocation.Stored })
	for index := range view.Members {
		if logged := s.Signers.FindEvidence(view.Members[index].PublicKey); logged != nil {
			view.Accused |= bitset.Only(index)
			if logged.Stored {
				view.Quarantined |= bitset.Only(index)
			}
		}
	}
}

func (s *State) cacheView(view *Epoch) *Epoch {
	v := &s.views
	if len(v.queue) >= spareViewCount+2*len(s.Epochs.committees) {
		v.removeFromIndexes(v.queue[0])
		v.queue[0], v.queue = nil, v.queue[1:]
	}
	v.queue = append(v.queue, view)
	setMapEntry(&v.byKey, epochKey{view.Name, view.Number}, view)
	committee := compactedCommittees
	if view.ID != CompactedEpochID {
		setMapEntry(&v.byID, view.ID, view)
		committee = s.Epochs.byName[view.Name]
	}
	held := v.byCommittee[committee]
	if len(held) == cap(held) {
		held = slices.DeleteFunc(held, func(pointer weak.Pointer[Epoch]) bool { return pointer.Value() == nil })
		held = slices.Grow(held, len(held))
	}
	setMapEntry(&v.byCommittee, committee, append(held, weak.Make(view)))
	return view
}

func (v *viewCache) removeFromIndexes(view *Epoch) {
	delete(v.byKey, epochKey{view.Name, view.Number})
	delete(v.byID, view.ID)
}

func (v *viewCache) evictViews(shouldEvict func(*Epoch) bool) {
	v.queue = slices.DeleteFunc(v.queue, func(view *Epoch) bool {
		isEvicted := shouldEvict(view)
		if isEvicted {
			v.removeFromIndexes(view)
		}
		return isEvicted
	})
}

// visitViews calls visit with every view of committee that may be in use.
func (v *viewCache) visitViews(committee committeeIndex, visit func(*Epoch)) {
	for _, pointer := range v.byCommittee[committee] {
		if view := pointer.Value(); view != nil {
			visit(view)
		}
	}
}

func (v *viewCache) markStale(committee committeeIndex) {
	if len(v.byCommittee[committee]) > 0 {
		setMapEntry(&v.stale, committee, true)
	}
}

func (s *State) refreshStaleViews() {
	for committee := range s.views.stale {
		s.views.visitViews(committee, s.refreshView)
	}
	s.views.stale = nil
}
