// Package adoption checks the content of a store that names no owner: one written before stores
// had an identity, or one whose identity a salvage lost. A store without content passes, because
// it is the same for every node.
package adoption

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
	"github.com/wilhaven/qcmesh/internal/protocol/replica/metadata"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// sampleSize bounds the time of the check. One value usually identifies the owner.
const sampleSize = 4096

// Checker checks a sample of one store.
type Checker struct {
	host *host.Host
	// sample has the start of the log.
	sample []storage.Summary
}

// CheckStore stops the node if the store's content belongs to another mesh, or its
// incarnations to another node. It needs no registry, and writes nothing.
func CheckStore(h *host.Host, fingerprintKey record.FingerprintKey) *Checker {
	c := &Checker{host: h}
	for position, end := storage.Position(0), h.GetDurableEnd(); position < end && len(c.sample) < sampleSize; {
		page, err := h.GetStore().Scan(nil, locator.SelectAllKeys(), position, end, sampleSize)
		if err != nil {
			h.Fail(fmt.Errorf("read the log at position %d: %w", position, err))
			break
		}
		c.sample, position = append(c.sample, page.Summaries...), page.Next
	}
	c.checkAuthority()
	c.checkFingerprint(&fingerprintKey)
	c.checkIncarnations()
	return c
}

func (c *Checker) rejectMesh(content string) {
	c.host.RejectStore(fmt.Errorf("belongs to another mesh (its %s)", content))
}

// storedBytes is the stored form of a registry entry.
type storedBytes []byte

func (b *storedBytes) Code(c *codec.Coder) { c.Bytes((*[]byte)(b)) }

func (c *Checker) checkAuthority() {
	h, book := c.host, new(wire.AddressBook)
	if h.Load(storage.Key{Space: host.SpaceAddressBook}, book) && h.GetGenesis().Anchor.Open(book.Signed, new(topology.AddressBook)) != nil {
		c.rejectMesh("address book has another authority's signature")
	}
	// A prune moves the first entry out of the sample, and a salvage may leave only later ones.
	hasUpdate := false
	for _, summary := range append([]storage.Summary{{Key: storage.Key{Space: host.SpaceRegistryLog}}}, c.sample...) {
		var encoded storedBytes
		var entry registry.Entry
		if summary.Key.Space != host.SpaceRegistryLog || !h.Load(summary.Key, &encoded) || codec.Decode(encoded, &entry) != nil {
			continue
		}
		if slices.ContainsFunc(entry.Updates, c.isAuthentic) {
			return
		}
		hasUpdate = hasUpdate || len(entry.Updates) > 0
	}
	if hasUpdate {
		c.rejectMesh("registry log has another authority's signatures")
	}
}

func (c *Checker) isAuthentic(signed authority.Signed) bool {
	return c.host.GetGenesis().Anchor.Open(signed, new(registry.Update)) == nil
}

// checkFingerprint relies on each mesh's random fingerprint key.
func (c *Checker) checkFingerprint(key *record.FingerprintKey) {
	h := c.host
	for _, summary := range c.sample {
		var stored record.Record
		if summary.Key.Space >= host.FirstMetadataSpace || !h.Load(summary.Key, &stored) {
			continue
		}
		if isStored, err := h.GetStore().HasStored(summary.Key, stored.ComputeFingerprint(key)); err != nil {
			h.Fail(fmt.Errorf("read key %+v: %w", summary.Key, err))
		} else if !isStored {
			c.rejectMesh("records have another fingerprint key")
		}
		return
	}
}

// checkIncarnations relies on the random half of an incarnation, which identifies one
// start of one node. A disk has fenced its own incarnation at its own slot, and those
// that its peers reported at theirs.
func (c *Checker) checkIncarnations() {
	h := c.host
	s, own, exists := metadata.ReadIncarnations(h)
	if !exists {
		return
	}
	for _, observation := range s.Observations {
		group, slot := h.GetLayout().Group(observation.Node), h.GetLayout().Slot(observation.Node)
		if group != h.GetGroup() && observation.Progress.Incarnation == s.Fenced[slot] {
			h.RejectStore(fmt.Errorf("belongs to a node of group %d, expected %s of group %d", group, h.GetID(), h.GetGroup()))
		}
	}
	if slot := slices.Index(s.Fenced[:], own.Incarnation); own.Incarnation != 0 && slot >= 0 && slot != h.GetSlot() {
		h.RejectStore(fmt.Errorf("belongs to the node at index %d of its group, expected %s at index %d", slot, h.GetID(), h.GetSlot()))
	}
}

// CheckRecords stops the node if a record belongs to another group. It needs the registry.
func (c *Checker) CheckRecords() {
	h := c.host
	for _, summary := range c.sample {
		epoch := h.FindEpoch(summary.Key)
		if epoch == nil || epoch.ID == registry.CompactedEpochID {
			continue
		}
		key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: summary.Key.Round}
		if group := epoch.Stripes.Locate(key); group != h.GetGroup() {
			h.RejectStore(fmt.Errorf("holds records of group %d, expected %s of group %d", group, h.GetID(), h.GetGroup()))
			return
		}
	}
}
