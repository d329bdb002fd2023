package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// repairState is what an attempt has learned from some owners and passes to the others.
// Owners disagree only if they differ in the registry log or in their proofs, and
// a conflict on the key is a proof too.
type repairState struct {
	clientwire.Repair
	// accused are the signatures whose signers have a proof in Repair.
	accused clientwire.Positions
	// asked are the owners that got a request, and informed those whose last request
	// had the current Repair.
	asked, informed quorum.Slots
	requestCounts   [topology.MaxReplicas]uint8
}

func (r *repairState) recordRequest(slot int) {
	r.asked |= bitset.Only(slot)
	r.informed |= bitset.Only(slot)
	r.requestCounts[slot]++
}

// getUsableVotes returns the owners whose votes count no signer with a known proof. An owner
// that has a new proof delays its vote until the proof is stored, so without this rule the
// owners that lack the proof would always decide first.
func (a *attempt) getUsableVotes() (usable quorum.Slots) {
	for slot := range a.voted.All() {
		if a.votes[slot].Counted&a.repair.accused == 0 {
			usable |= bitset.Only(slot)
		}
	}
	return usable &^ a.getVotesWithNewerAddresses() &^ a.getVotesOfLargerGroup()
}

func (c *Collector) handleProofs(link *Link, m *clientwire.Proofs) {
	a, _ := c.attempts.findAwaiting(link, m.ID)
	if a == nil || a.phase != phaseVoting {
		return
	}
	for index := range min(len(m.Evidence), certificate.MaxMembers) {
		a.addProof(c.proofs, &m.Evidence[index])
	}
	c.advanceVoting(a)
}

// addProof keeps one proof per signer. A conflict on the call's own key replaces
// another proof, because it lets owners refuse while the registry group is down.
func (a *attempt) addProof(cache proofCache, proof *certificate.Evidence) {
	r, signed := &a.repair, a.call.Certificate
	var positions clientwire.Positions
	for position := range signed.Signatures {
		if signed.Signatures[position].PublicKey == proof.PublicKey {
			positions |= 1 << position
		}
	}
	index := slices.IndexFunc(r.Proofs, func(known certificate.Evidence) bool { return known.PublicKey == proof.PublicKey })
	isNew := index < 0 && len(r.Proofs) < certificate.MaxMembers || index >= 0 && proof.Key == signed.Key && r.Proofs[index].Key != signed.Key
	// A client does not know its mesh's name, and owners ignore a proof from another mesh.
	// Such a proof must not make every honest vote unusable.
	if positions == 0 || !isNew || !attestation.HasValidSignature(signed, proof.Mesh, proof.PublicKey) || !cache.verifyProof(proof) {
		return
	}
	if index < 0 {
		r.Proofs = append(r.Proofs, *proof)
	} else {
		r.Proofs[index] = *proof
	}
	r.accused, r.informed = r.accused|positions, 0
}

// proofCache spares the calls that share a new equivocator a second check.
type proofCache map[certificate.Evidence]struct{}

func (cache proofCache) verifyProof(proof *certificate.Evidence) (isValid bool) {
	if _, isVerified := cache[*proof]; isVerified {
		return true
	}
	if proof.Verify() != nil {
		return false
	}
	if len(cache) == maxVerifiedProofs {
		clear(cache)
	}
	cache[*proof] = struct{}{}
	return true
}

// repairVotes asks again the owners whose next vote may differ from their last. Once
// a majority has voted without a verdict, it does not wait for the other owners,
// which may be down.
func (c *Collector) repairVotes(a *attempt) {
	r := &a.repair
	outdated := a.voted &^ a.getUsableVotes() &^ r.informed
	if a.voted.Count() >= a.group.Layout.Majority() {
		longest := a.votes[findLongestLog(a.votes, a.voted)].Checkpoint.Size
		r.RegistrySize = max(r.RegistrySize, longest)
		outdated = a.voted &^ r.informed
		for slot := range a.voted.All() {
			if a.votes[slot].Checkpoint.Size < longest || a.isFenced(slot) {
				outdated |= bitset.Only(slot)
			}
		}
	}
	for slot := range outdated.All() {
		if a.awaited[slot] != nil || r.requestCounts[slot] >= clientwire.MaxRequestsPerAttempt {
			outdated &^= bitset.Only(slot)
		}
	}
	if outdated != 0 {
		c.askOwners(a, outdated, false)
	}
}

// isFenced reports whether another vote shows that the owner at slot has restarted since its own.
func (a *attempt) isFenced(slot int) bool {
	for other := range a.voted.All() {
		if a.votes[other].Vector.Fences(slot, &a.votes[slot].Vector) {
			return true
		}
	}
	return false
}
