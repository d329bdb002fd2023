package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/refweight"
)

// facts is a naive model of the registry, which shares no decision code with
// the verifier. Its lineage has one level: signers and their parents. A copy is
// a snapshot, because updates only grows.
type facts struct {
	accused, revoked signerSet
	updates          []*registry.Update
	related          [signerCount]signerSet
}

func (f *facts) addUpdate(update *registry.Update) {
	if slices.Contains(f.updates, update) {
		return
	}
	f.updates = append(f.updates, update)
	f.revoked |= f.selectRevoked()
	// Each update of buildParentUpdate has its own parent.
	var siblings signerSet
	for _, declaration := range update.Lineage {
		if len(declaration.Parents) > 0 {
			siblings |= findSignerByID(declaration.ID)
		}
	}
	for index := range siblings.All() {
		f.related[index] |= siblings
	}
}

// computeWeight returns the size of the largest subset without related signers.
func (f *facts) computeWeight(candidates signerSet) int {
	return refweight.Compute(f.related[:], candidates&^f.accused&^f.revoked)
}

// getThreshold returns 0 if key's committee epoch is not registered.
func (f *facts) getThreshold(key certificate.Key) int {
	for _, update := range f.updates {
		for _, committee := range update.Committees {
			if committee.Name == key.Committee && committee.Epoch == key.Epoch {
				return committee.Threshold
			}
		}
	}
	return 0
}

func (f *facts) isSealed(key certificate.Key) bool {
	return slices.ContainsFunc(f.updates, func(update *registry.Update) bool {
		return slices.ContainsFunc(update.Seals, func(seal registry.Range) bool {
			return seal.Committee == key.Committee && seal.Epoch == key.Epoch && key.Round <= seal.ThroughRound
		})
	})
}

// keyHistory is everything that clients sent and got for one decision key.
type keyHistory struct {
	key   certificate.Key
	calls []*call
	// group belongs to checker.locateRecord.
	group topology.GroupID
	// firstDigests has the first digest of each signer in signed.
	firstDigests         [signerCount]certificate.Digest
	signed, equivocators signerSet
	accepted             *call
	refused              []*call
	// hasStoredForgery means that an owner has written a forged, unverified record.
	hasStoredForgery bool
}

func (h *keyHistory) addCall(c *call) {
	h.calls = append(h.calls, c)
	for index := range c.valid.All() {
		if !h.signed.Has(index) {
			h.firstDigests[index] = c.digest
		} else if h.firstDigests[index] != c.digest {
			h.equivocators |= bitset.Only(index)
		}
	}
	h.signed |= c.valid
}

// promises is what a request for one key must observe, because it was stored or
// answered before the request began.
type promises struct {
	stored facts
	// weighed is the part of stored that the answer's weight must reflect.
	weighed  facts
	accepted *call
	refused  []*call
}
