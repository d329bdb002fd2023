package tally

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// maxVerifiedProofs bounds a ProofCache.
const maxVerifiedProofs = 256

// ProofCache spares the calls that share a new equivocator a second check. The zero value is empty.
type ProofCache struct {
	verified map[certificate.Evidence]struct{}
}

// GetRepair returns what the next requests pass to the owners.
func (t *Tally) GetRepair() clientwire.Repair { return t.repair }

// getUsableVotes returns the owners whose votes count no signer with a known proof. An owner
// that has a new proof delays its vote until the proof is stored, so without this rule the
// owners that lack the proof would always decide first.
func (t *Tally) getUsableVotes() (usable quorum.Slots) {
	for slot := range t.voted.All() {
		if t.votes[slot].Counted&t.accused == 0 {
			usable |= bitset.Only(slot)
		}
	}
	return usable
}

// AddProof keeps one valid proof per signer of signed. A conflict on the call's own key replaces
// another proof, because it lets owners refuse while the registry group is down.
func (t *Tally) AddProof(proof *certificate.Evidence, signed *certificate.Certificate, cache *ProofCache) {
	r := &t.repair
	var positions clientwire.Positions
	for position := range signed.Signatures {
		if signed.Signatures[position].PublicKey == proof.PublicKey {
			positions |= 1 << position
		}
	}
	index := slices.IndexFunc(r.Proofs, func(known certificate.Evidence) bool { return known.PublicKey == proof.PublicKey })
	isNew := index < 0 && len(r.Proofs) < certificate.MaxMembers || index >= 0 && proof.Key == signed.Key && r.Proofs[index].Key != signed.Key
	if positions == 0 || !isNew || !cache.verifyProof(proof) {
		return
	}
	if index < 0 {
		r.Proofs = append(r.Proofs, *proof)
	} else {
		r.Proofs[index] = *proof
	}
	t.accused, t.informed = t.accused|positions, 0
}

func (c *ProofCache) verifyProof(proof *certificate.Evidence) (isValid bool) {
	if _, isVerified := c.verified[*proof]; isVerified {
		return true
	}
	if proof.Verify() != nil {
		return false
	}
	if c.verified == nil || len(c.verified) == maxVerifiedProofs {
		c.verified = make(map[certificate.Evidence]struct{})
	}
	c.verified[*proof] = struct{}{}
	return true
}

// PlanRepair returns the owners outside awaited whose next vote may differ from their last, and updates GetRepair. Once
// a majority has voted without a verdict, it does not wait for the other owners,
// which may be down.
func (t *Tally) PlanRepair(awaited quorum.Slots) quorum.Slots {
	outdated := t.voted &^ t.getUsableVotes() &^ t.informed
	if t.voted.Count() >= t.majority {
		longest := t.votes[findLongestLog(t.votes, t.voted)].Checkpoint.Size
		t.repair.RegistrySize = max(t.repair.RegistrySize, longest)
		outdated = t.voted &^ t.informed
		for slot := range t.voted.All() {
			if t.votes[slot].Checkpoint.Size < longest || t.isFenced(slot) {
				outdated |= bitset.Only(slot)
			}
		}
	}
	for slot := range outdated.All() {
		if awaited.Has(slot) || t.requestCounts[slot] >= MaxRequestsPerOwner {
			outdated &^= bitset.Only(slot)
		}
	}
	return outdated
}

// isFenced reports whether another vote shows that the owner at slot has restarted since its own.
func (t *Tally) isFenced(slot int) bool {
	for other := range t.voted.All() {
		if t.votes[other].Vector.Fences(slot, &t.votes[slot].Vector) {
			return true
		}
	}
	return false
}
