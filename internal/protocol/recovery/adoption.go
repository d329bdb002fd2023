package recovery

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// adoptionSampleSize bounds the time of the check. One value usually identifies the owner.
const adoptionSampleSize = 4096

// Adoption checks the content of a store that names no owner: one written before stores
// had an identity, or one whose identity a salvage lost. A store
// without content passes, because it is the same for every node.
type Adoption struct {
	host *host.Host
	// sample has the start of the log.
	sample []storage.Summary
}

// BeginAdoption stops the node if the store's content belongs to another mesh, or its
// incarnations to another node. It needs no registry, and writes nothing.
func BeginAdoption(h *host.Host, fingerprintKey record.FingerprintKey) *Adoption {
	a := &Adoption{host: h}
	for position, end := storage.Position(0), h.GetDurableEnd(); position < end && len(a.sample) < adoptionSampleSize; {
		page, next, err := h.Store.ScanSummaries(nil, position, end, adoptionSampleSize)
		if err != nil {
			h.Fail(fmt.Errorf("read the log at position %d: %w", position, err))
			break
		}
		a.sample, position = append(a.sample, page...), next
	}
	a.checkAuthority()
	a.checkFingerprint(&fingerprintKey)
	a.checkIncarnations()
	return a
}

func (a *Adoption) rejectMesh(content string) {
	a.host.RejectStore(fmt.Errorf("belongs to another mesh (its %s)", content))
}

func (a *Adoption) checkAuthority() {
	h, book := a.host, new(wire.AddressBook)
	if h.Load(storage.Key{Space: host.SpaceAddressBook}, book) && h.Genesis.Anchor.Open(book.Signed, new(topology.AddressBook)) != nil {
		a.rejectMesh("address book has another authority's signature")
	}
	// A prune moves the first entry out of the sample, and a salvage may leave only later ones.
	hasUpdate := false
	for _, summary := range append([]storage.Summary{{Key: storage.Key{Space: host.SpaceRegistryLog}}}, a.sample...) {
		var encoded registrylog.StoredEntry
		var entry registry.Entry
		if summary.Key.Space != host.SpaceRegistryLog || !h.Load(summary.Key, &encoded) || codec.Decode(encoded.Data, &entry) != nil {
			continue
		}
		if slices.ContainsFunc(entry.Updates, a.isAuthentic) {
			return
		}
		hasUpdate = hasUpdate || len(entry.Updates) > 0
	}
	if hasUpdate {
		a.rejectMesh("registry log has another authority's signatures")
	}
}

func (a *Adoption) isAuthentic(signed authority.Signed) bool {
	return a.host.Genesis.Anchor.Open(signed, new(registry.Update)) == nil
}

// checkFingerprint relies on each mesh's random fingerprint key.
func (a *Adoption) checkFingerprint(key *record.FingerprintKey) {
	h := a.host
	for _, summary := range a.sample {
		var stored record.Stored
		if summary.Key.Space >= host.FirstMetadataSpace || !h.Load(summary.Key, &stored) {
			continue
		}
		if isStored, err := h.Store.HasStored(summary.Key, stored.ComputeFingerprint(key)); err != nil {
			h.Fail(fmt.Errorf("read key %+v: %w", summary.Key, err))
		} else if !isStored {
			a.rejectMesh("records have another fingerprint key")
		}
		return
	}
}

// checkIncarnations relies on the random half of an incarnation, which identifies one
// start of one node. A disk has fenced its own incarnation at its own slot, and those
// that its peers reported at theirs.
func (a *Adoption) checkIncarnations() {
	h, s := a.host, new(earlierState)
	if !h.Load(stateKey, &s.state) && !h.Load(earlierStateKey, s) {
		return
	}
	for _, observation := range s.observations {
		group, slot := h.Layout.Group(observation.Node), h.Layout.Slot(observation.Node)
		if group != h.Group && observation.Progress.Incarnation == s.Fenced[slot] {
			h.RejectStore(fmt.Errorf("belongs to a node of group %d, expected %s of group %d", group, h.ID, h.Group))
		}
	}
	if slot := slices.Index(s.Fenced[:], s.Progress.Incarnation); s.Progress.Incarnation != 0 && slot >= 0 && slot != h.Slot {
		h.RejectStore(fmt.Errorf("belongs to the node at index %d of its group, expected %s at index %d", slot, h.ID, h.Slot))
	}
}

// CheckRecords stops the node if a record belongs to another group. It needs the registry.
func (a *Adoption) CheckRecords() {
	h := a.host
	for _, summary := range a.sample {
		epoch := h.FindEpoch(summary.Key)
		if epoch == nil || epoch.ID == registry.CompactedEpochID {
			continue
		}
		key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: summary.Key.Round}
		if group := epoch.Stripes.Locate(key); group != h.Group {
			h.RejectStore(fmt.Errorf("holds records of group %d, expected %s of group %d", group, h.ID, h.Group))
			return
		}
	}
}
