package simulation

import (
	"errors"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

// checker sees every request, answer and registry log entry as it happens.
type checker struct {
	mesh *mesh
	// log has each entry from the moment that any process has it.
	log *registry.State
	// logged has the facts in log, and stored those whose barrier has a marker.
	logged, stored facts
	// unstored has the proposed updates that are not in stored.
	unstored       []*registry.Update
	storedBarriers []registry.Barrier
	compactions    []compaction
	histories      []*keyHistory
	equivocators   signerSet
	marks          markSet
	voided         []submission
}

func newChecker(m *mesh) *checker {
	return &checker{mesh: m, log: registry.NewState(m.genesis), marks: make(markSet)}
}

func (k *checker) getOrAddHistory(key certificate.Key) *keyHistory {
	index := slices.IndexFunc(k.histories, func(h *keyHistory) bool { return h.key == key })
	if index < 0 {
		index, k.histories = len(k.histories), append(k.histories, &keyHistory{key: key})
	}
	return k.histories[index]
}

func (k *checker) getPromises(key certificate.Key) promises {
	history := k.getOrAddHistory(key)
	return promises{k.stored, k.getWeighedFacts(key), history.accepted, history.refused}
}

func (k *checker) findEpoch(key certificate.Key) *registry.Epoch {
	return k.log.FindEpoch(key.Committee, key.Epoch)
}

// locateKey returns key's group, or the last group if its epoch is not registered.
func (k *checker) locateKey(key certificate.Key) topology.GroupID {
	if epoch := k.findEpoch(key); epoch != nil {
		return epoch.Stripes.Locate(key)
	}
	return topology.GroupID(k.mesh.getGroupCount() - 1)
}

// locateRecord is locateKey, but keeps the group that a key had until its epoch was
// compacted. That group's votes may still be in transit.
func (k *checker) locateRecord(key certificate.Key) topology.GroupID {
	history := k.getOrAddHistory(key)
	if epoch := k.findEpoch(key); epoch != nil && epoch.ID != registry.CompactedEpochID {
		history.group = epoch.Stripes.Locate(key)
	}
	return history.group
}

// mayLackHistory reports whether key's record may have been pruned or lost in a restore.
func (k *checker) mayLackHistory(key certificate.Key) bool {
	epoch := k.findEpoch(key)
	return slices.Contains(epoch.RestoredGroups, k.locateKey(key)) || epoch.IsPruned(key.Round)
}

func (k *checker) observeCall(c *call) {
	history := k.getOrAddHistory(c.key)
	if count := len(history.calls); count > 0 {
		previous := history.calls[count-1]
		k.mesh.markIf(racingCertificates, previous.result == nil && previous.decider.isRunning() && previous.digest != c.digest)
	}
	c.start = k.getPromises(c.key)
	history.addCall(c)
	k.equivocators |= history.equivocators
}

func (k *checker) checkResult(c *call) {
	if p, isCoordinator := c.decider.(*process); isCoordinator {
		k.observeLog(p)
	}
	if k.mesh.liars != nil {
		k.mesh.liars.checkResult(c)
		return
	}
	if c.isFalseAcceptance() {
		k.mesh.mark(falseAcceptance)
		return
	}
	if c.isDecided() {
		c.reachedCount = c.decider.countReachedOwners(c)
	}
	counted := k.checkSigners(c)
	switch history := k.getOrAddHistory(c.key); c.result.Verdict {
	case certificate.VerdictAccept:
		k.checkWeight(c, counted)
		k.checkAcceptance(c, history)
		history.accepted = c
		k.mesh.markIf(acceptanceAfterForgery, history.hasStoredForgery)
		k.checkMarkDurability(history)
		k.checkVoidMarks(history)
		k.checkSealedRefusals(history)
		k.mesh.markIf(acceptanceWithStaleDisk, k.mesh.countStale(k.locateKey(c.key)) > 0)
	case certificate.VerdictRefuse:
		k.checkWeight(c, counted)
		k.checkRefusal(c, history)
		k.checkListedDigests(c, history)
		history.refused = append(history.refused, c)
		k.checkSealedRefusals(history)
	}
}

// checkSigners checks each signer's status and returns the counted ones.
func (k *checker) checkSigners(c *call) (counted signerSet) {
	for _, result := range c.result.Signers {
		signer, isJustified := findSignerByKey(result.PublicKey), true
		switch result.Status {
		case certificate.SignerStatusCounted:
			counted |= signer
			isJustified = c.valid&signer != 0
		case certificate.SignerStatusQuarantined:
			k.mesh.mark(quarantinedSigner)
			isJustified = k.stored.accused&signer != 0
		case certificate.SignerStatusEvidencePending:
			k.mesh.mark(pendingEvidence)
			isJustified = (k.equivocators|k.logged.revoked)&signer != 0
		case certificate.SignerStatusRevoked:
			k.mesh.mark(revokedSigner)
			isJustified = k.stored.revoked&signer != 0
		case certificate.SignerStatusSharedLineage:
			k.mesh.mark(sharedLineage)
			isJustified = k.logged.related[signer.First()]&c.valid&^signer != 0
		case certificate.SignerStatusNotMember:
			isJustified = k.findEpoch(c.key).FindMember(&result.PublicKey) < 0
		case certificate.SignerStatusInvalidSignature:
			isJustified = c.valid&signer == 0
		}
		if !isJustified {
			reportViolation("signer status", "%s reported %s as %s for %s", c.decider, result.ID, result.Status, c.submission)
		}
	}
	return counted
}

// checkWeight bounds the weight by the facts that the verifier had to know and
// those that it could know. In a settled mesh the bounds are equal.
func (k *checker) checkWeight(c *call, counted signerSet) {
	if quarantined := counted & c.start.weighed.accused; quarantined != 0 {
		reportViolation("P3", "%s counted the quarantined signer %d for %s", c.decider, quarantined.First(), c.submission)
	}
	if revoked := counted & c.start.weighed.revoked; revoked != 0 {
		reportViolation("P3", "%s counted the revoked signer %d for %s", c.decider, revoked.First(), c.submission)
	}
	if proven := counted & c.decider.getProvenSigners(); proven != 0 {
		reportViolation("pending evidence", "%s counted signer %d for %s, although it had a proof", c.decider, proven.First(), c.submission)
	}
	var members signerSet
	for _, member := range k.findEpoch(c.key).Members {
		members |= findSignerByKey(member.PublicKey)
	}
	lowest, highest := k.logged.computeWeight(c.valid&members&^k.equivocators), c.start.weighed.computeWeight(counted)
	if weight := c.result.Weight; weight != counted.Count() || weight < lowest || weight > highest {
		reportViolation("P4", "%s gave weight %d with %d counted signers to %s, expected %d to %d",
			c.decider, weight, counted.Count(), c.submission, lowest, highest)
	}
}

func (k *checker) checkAcceptance(c *call, history *keyHistory) {
	if earlier := history.accepted; earlier != nil && earlier.digest != c.digest {
		reportViolation("P1", "%s accepted %s, and %s accepted %s", earlier.decider, earlier.submission, c.decider, c.submission)
	}
	if c.reachedCount < k.mesh.getMinQuorum() {
		reportViolation("P2", "%s accepted %s after hearing from %d owners", c.decider, c.submission, c.reachedCount)
	}
	if c.result.Weight < k.logged.getThreshold(c.key) || c.start.stored.isSealed(c.key) {
		reportViolation("the verdict rule", "%s accepted %s, which is sealed or below its threshold", c.decider, c.submission)
	}
	for _, refused := range c.start.refused {
		if refused.isSealed() || refused.digest == c.digest && c.valid&^refused.valid == 0 {
			reportViolation("refusal finality", "%s refused %s, then %s accepted %s", refused.decider, refused.submission, c.decider, c.submission)
		}
	}
}

func (k *checker) checkRefusal(c *call, history *keyHistory) {
	isJustified := k.logged.computeWeight(c.valid&^history.equivocators) < k.logged.getThreshold(c.key)
	if c.result.Reason == certificate.ReasonSealed {
		k.mesh.mark(sealedKey)
		k.mesh.markIf(compactedEpoch, k.findEpoch(c.key).ID == registry.CompactedEpochID)
		isJustified = k.logged.isSealed(c.key) || k.findEpoch(c.key).IsRestored()
		k.checkSealDurability(c)
	}
	if !isJustified {
		reportViolation("the verdict rule", "%s refused %s as %s", c.decider, c.submission, c.result.Reason)
	}
	k.mesh.markIf(lostQuorum, c.result.Reason == certificate.ReasonQuorumLost)
}

func (k *checker) checkListedDigests(c *call, history *keyHistory) {
	const property = "possiblyAcceptedDigests"
	listed := c.result.PossiblyAcceptedDigests
	if c.result.HistoryIncomplete && !k.mayLackHistory(c.key) {
		reportViolation(property, "%s reported an incomplete history for %s", c.decider, c.submission)
	}
	if accepted := c.start.accepted; accepted != nil && !c.result.HistoryIncomplete {
		if !slices.Contains(listed, accepted.digest) {
			reportViolation(property, "%s refused %s without listing %s", c.decider, c.submission, accepted.submission)
		}
		k.mesh.markIf(refusalAfterAcceptance, accepted.digest != c.digest)
	}
	threshold := k.logged.getThreshold(c.key)
	if isLost := c.result.Reason == certificate.ReasonQuorumLost; !c.isSealed() && isLost != slices.Contains(listed, c.digest) {
		reportViolation(property, "%s refused %s as %s with the list %x", c.decider, c.submission, c.result.Reason, listed)
	}
	for _, digest := range listed {
		if !k.marks.hasMark(c.key, digest) {
			reportViolation(property, "%s listed digest %x for %s, but no owner has endorsed it", c.decider, digest[:2], c.key)
		}
		if !slices.ContainsFunc(history.calls, func(other *call) bool { return other.digest == digest && other.valid.Count() >= threshold }) {
			reportViolation(property, "%s listed digest %x for %s, but it never had a quorum", c.decider, digest[:2], c.key)
		}
	}
}

func (k *checker) checkRead(key certificate.Key, start promises, view *coordinator.RecordView, err error) {
	if epoch := k.findEpoch(key); err == nil && epoch != nil && epoch.ID != registry.CompactedEpochID {
		k.mesh.checkStatements(epoch, key, &view.Record)
	}
	switch {
	case errors.Is(err, coordinator.ErrUnknownCommittee) && start.stored.getThreshold(key) > 0:
		reportViolation("majority reads", "%s was registered before a read that reported: %v", key, err)
	case err != nil, start.accepted == nil, view.HistoryIncomplete && k.mayLackHistory(key):
	case !hasMark(&view.Record, start.accepted.digest):
		reportViolation("majority reads", "a read lacks the mark of %s", start.accepted.submission)
	}
}

func hasMark(r *record.Record, digest certificate.Digest) bool {
	return slices.ContainsFunc(r.Marks, func(mark record.Mark) bool { return mark.Digest == digest })
}
