package history

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// isPartial reports whether the history of some shard is absent.
func (c *checker) isPartial() bool { return len(c.histories) < c.histories[0].ShardCount }

// collectEvidence notes, from the events of one key, when signers equivocated
// and when answers showed them as quarantined or revoked. An unanswered request counts as
// sent, because it may have reached an owner.
func (c *checker) collectEvidence(events []event) {
	var signed Members
	var firstDigests [certificate.MaxMembers]DigestID
	for _, e := range events {
		var equivocators Members
		for index := range e.Valid.All() {
			if signed&(1<<index) == 0 {
				firstDigests[index] = e.Digest
			} else if firstDigests[index] != e.Digest {
				equivocators |= 1 << index
			}
		}
		signed |= e.Valid
		c.recordObservation(c.equivocatedSince, e.Committee, equivocators, e.getStart())
		c.recordObservation(c.storedSince, e.Committee, e.Quarantined, e.getEnd())
		c.recordObservation(c.revokedSince, e.Committee, e.Revoked, e.getEnd())
	}
}

func (c *checker) recordObservation(bySigner []earliest, committee uint32, members Members, observed instant) {
	for index := range members.All() {
		signer := c.Committees[committee].Members[index]
		c.mutex.Lock()
		bySigner[signer] = bySigner[signer].add(observed)
		c.mutex.Unlock()
	}
}

// mayHaveEquivocated reports whether two conflicting statements of signer may
// have been sent by the time limit.
func (c *checker) mayHaveEquivocated(signer int, limit instant) bool {
	return c.isPartial() && c.Lineage[signer].Equivocator ||
		slices.ContainsFunc(c.equivocatedSince[signer], func(sent instant) bool { return !c.isBefore(limit, sent) })
}

// checkAccusations checks that an answer accuses only signers that equivocated or were revoked.
func (c *checker) checkAccusations(e event) {
	for index := range e.getAccused().All() {
		switch signer := c.Committees[e.Committee].Members[index]; {
		case !e.Quarantined.Has(index) && c.mayBeRevoked(signer, e.getEnd()):
		case e.Revoked.Has(index):
			c.reportEvent(RuleFalseEvidence, e, "member %d (%q) is shown as revoked, but no command had revoked it", index, c.Lineage[signer].ID)
		case !c.mayHaveEquivocated(signer, e.getEnd()):
			c.reportEvent(RuleFalseEvidence, e, "member %d (%q) is accused, but had not equivocated", index, c.Lineage[signer].ID)
		}
	}
}

// checkListings adds the listings to storedSince, and checks that each one holds
// only authentic proofs, and every proof that was stored before it started.
func (c *checker) checkListings() {
	signers := c.IndexSigners()
	for source, history := range c.histories {
		for _, listing := range history.Listings {
			end := instant{source, listing.End}
			for _, proof := range listing.Evidence {
				signer, known := signers[proof.PublicKey]
				if !known || !isAuthentic(&proof.Evidence, history.Mesh) || !c.mayHaveEquivocated(signer, end) {
					c.reportViolation(RuleFalseEvidence, "the listed evidence against %s for %s does not prove an equivocation", proof.PublicKey, proof.Key)
				} else if proof.Stored {
					c.storedSince[signer] = c.storedSince[signer].add(end)
				}
			}
		}
	}
	for source, history := range c.histories {
		for _, listing := range history.Listings {
			c.checkListingIsComplete(source, listing)
		}
	}
}

func (c *checker) checkListingIsComplete(source int, listing Listing) {
	stored := listing.IndexStored()
	for signer, since := range c.storedSince {
		if c.isAnyBefore(since, instant{source, listing.Start}) && !stored[string(c.Lineage[signer].PublicKey)] {
			c.reportViolation(RuleLostEvidence, "ListEvidence at %v lacks stored evidence against %q, which an earlier response showed",
				listing.Start-c.histories[source].TimedStart, c.Lineage[signer].ID)
		}
	}
}

func isAuthentic(proof *certificate.Evidence, mesh string) bool {
	for _, statement := range proof.Statements {
		message := certificate.AppendSignedBytes(nil, mesh, proof.Key, statement.HeadDigest)
		if !ed25519.Verify(proof.PublicKey[:], message, statement.Signature[:]) {
			return false
		}
	}
	return proof.Mesh == mesh && proof.Statements[0].HeadDigest != proof.Statements[1].HeadDigest
}

// measureEvidence returns, per equivocator, the time from the conflicting request
// to the first response that showed its evidence as stored, plus the clock skew if another shard got it. It
// also counts the equivocators for which no response showed that. It covers only the conflicts of phase.
func (c *checker) measureEvidence(phase Phase) (delays []time.Duration, unconfirmedCount int) {
	for signer, equivocated := range c.equivocatedSince {
		if len(equivocated) == 0 {
			continue
		}
		sent := slices.MinFunc(equivocated, c.compareInstants)
		if second := findSecond(sent.offset - c.histories[sent.source].TimedStart); second < phase.Start || second >= phase.End {
			continue
		}
		if len(c.storedSince[signer]) == 0 {
			unconfirmedCount++
			continue
		}
		delay := time.Duration(math.MaxInt64)
		for _, shown := range c.storedSince[signer] {
			if shown.source != sent.source {
				shown.offset += c.clockSkew
			}
			delay = min(delay, c.subtract(shown, sent))
		}
		delays = append(delays, max(0, delay))
	}
	return delays, unconfirmedCount
}
