package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func (k *checker) observeUpdate(update *registry.Update) {
	if !slices.Contains(k.unstored, update) {
		k.unstored = append(k.unstored, update)
		k.updateFacts()
	}
}

// observeLog checks that p's registry log agrees with every log seen so far.
func (k *checker) observeLog(p *process) {
	if p.disk.isStray() && p.verifier.Registry.Groups.GetRestoreID(0) == rehearsedVersion {
		return
	}
	p.checkAddressBook()
	local := p.verifier.Registry
	if k.mesh.restores.isForkExpected || k.mesh.hasAbandonedLog(p) {
		return
	}
	if size := min(local.Size(), k.log.Size()); local.CheckpointAt(size) != k.log.CheckpointAt(size) {
		reportViolation("log agreement", "%s has another registry log of size %d", p, size)
	}
	if err := p.verifier.Log.GetSplitView(); err != nil && (p.verifier.Active || k.mesh.restores.abandonedLog == nil) {
		reportViolation("log agreement", "%s reported a %v", p, err)
	}
	if count := len(local.Signers.ListEvidence()); local.Size() == k.log.Size() && count != len(k.log.Signers.ListEvidence()) {
		reportViolation("P4", "%s derived %d proofs from the registry log, expected %d", p, count, len(k.log.Signers.ListEvidence()))
	}
	// A store that is being set aside writes no more entries, so it cannot extend the checker's log.
	if local.Size() <= k.log.Size() || errors.Is(p.verifier.Err(), host.ErrObsoleteDisk) {
		return
	}
	for k.log.Size() < local.Size() {
		k.appendEntry(p.store.findEntry(k.log.Size()))
	}
	k.updateFacts()
	for group := range topology.GroupID(k.mesh.getGroupCount()) {
		k.checkLogDurability(group)
	}
}

func (k *checker) appendEntry(entry []byte) {
	for _, history := range k.histories {
		history.group = k.locateRecord(history.key) // entry may compact the epoch
	}
	k.mesh.checkArchived(entry)
	before := k.log.Barriers.List()
	if err := k.log.Append(entry); err != nil {
		reportViolation("log agreement", "%v", err)
	}
	after := k.log.Barriers.List()
	for _, barrier := range before {
		if !slices.ContainsFunc(after, func(pending registry.Barrier) bool { return pending.ID == barrier.ID }) {
			k.storedBarriers = append(k.storedBarriers, barrier)
		}
	}
}

func (k *checker) updateFacts() {
	storedBefore := k.stored
	k.unstored = slices.DeleteFunc(k.unstored, func(update *registry.Update) bool {
		status, err := k.log.CheckUpdate(update)
		if err == nil && status != registry.UpdateNew {
			k.logged.addUpdate(update)
		}
		if status == registry.UpdateStored {
			k.stored.addUpdate(update)
			k.observePrunes(update.Prunes, storedBefore)
		}
		return status == registry.UpdateStored
	})
	k.addStoredRevocations()
	for _, evidence := range k.log.Signers.ListEvidence() {
		signer := findSignerByKey(evidence.PublicKey)
		if k.getOrAddHistory(evidence.Key).equivocators&signer == 0 {
			reportViolation("evidence", "signer %d is accused, but signed one digest for %s", signer.First(), evidence.Key)
		}
		k.logged.accused |= signer
		if evidence.Stored {
			k.stored.accused |= signer
		}
	}
}

// hasMajority reports whether W voters of group match. The durability checks use
// it to find a majority that could contradict a promise, which is far more
// frequent than a request that happens to reach exactly that majority.
func (k *checker) hasMajority(group topology.GroupID, matches func(*process) bool) bool {
	return k.mesh.countOwners(group, func(owner *node) bool {
		voter := owner.findVoter()
		return voter != nil && matches(voter)
	}) >= k.mesh.layout.Majority()
}

func (k *checker) checkDurability(group topology.GroupID) {
	k.checkLogDurability(group)
	for _, history := range k.histories {
		if history.accepted != nil && k.locateKey(history.key) == group {
			k.checkMarkDurability(history)
		}
	}
}

func (k *checker) checkMarkDurability(history *keyHistory) {
	accepted := history.accepted
	if !k.mesh.restores.hasLostGroups && !k.mayLackHistory(history.key) && k.mesh.countOwners(k.locateKey(history.key), func(owner *node) bool {
		return k.wouldOmitMark(owner, history.key, accepted.digest)
	}) >= k.mesh.layout.Majority() {
		reportViolation("mark durability", "a majority of active owners has no durable mark for the accepted %s", accepted.submission)
	}
}

func (k *checker) checkLogDurability(group topology.GroupID) {
	if k.mesh.isRetired(group) || k.mesh.restores.hasLostGroups {
		return
	}
	for _, barrier := range k.storedBarriers {
		if slices.Contains(barrier.Groups, group) && k.mesh.countOwners(group, func(owner *node) bool {
			p := owner.findRecordVoter()
			return p != nil && p.verifier.Registry.Size() < barrier.Size
		}) >= k.mesh.layout.Majority() {
			reportViolation("the barrier", "entry %d is stored, but a majority of group %d votes without it", barrier.Size-1, group)
		}
	}
	if size := k.log.Size(); group == topology.RegistryGroup && size > 0 && k.hasMajority(group, func(p *process) bool {
		register := p.verifier.Log.Acceptor.GetState()
		isUnknown := register.HasValue() && len(register.Value) == 0 // A proposer counts it for every value.
		return register.Index < size-1 || register.Index == size-1 && !isUnknown && !hasEntryAt(k.log, size-1, register.Value)
	}) {
		reportViolation("log durability", "entry %d is chosen, but a majority of the acceptors is active without it", size-1)
	}
}

func (k *checker) loadDurableRecord(d *disk, key certificate.Key) *record.Record {
	loaded, epoch := new(record.Record), k.findEpoch(key)
	if stored := d.findRecord(storage.Key{Space: epoch.ID, Round: key.Round}); stored != nil {
		loaded, _ = decodeRecord(epoch, key, stored.value)
	}
	return loaded
}

// checkSettled returns nil if each node has one serving process and no
// background work remains.
func (k *checker) checkSettled() error {
	for _, n := range k.mesh.listUnretiredNodes() {
		if len(n.disks) > 1 {
			return fmt.Errorf("%s has two copies", n.id)
		}
		if p := n.findVoter(); p == nil || !p.verifier.Replica.IsServing() {
			return fmt.Errorf("%s waits for %s", n.id, n.findProcess(0).verifier.Recovery.GetStatus().WaitingFor)
		}
		if p := n.findVoter(); p.isPaused && p.isPauseLong {
			return fmt.Errorf("%s has yet to recover from a pause", n.id)
		}
		if n.findVoter().failingOffloadCount > 0 {
			return fmt.Errorf("%s has yet to learn the outcome of a read from a failing disk", n.id)
		}
		log := n.findVoter().verifier.Log
		if register := log.Acceptor.GetState(); register.HasValue() || len(log.Proofs.ListUnloggedProofs()) > 0 {
			return fmt.Errorf("%s has a proposal or a proof that is not in the log", n.id)
		}
	}
	if err := cmp.Or(k.mesh.checkCopiesSettled(), k.mesh.checkServicesIdle()); err != nil {
		return err
	}
	if pending := k.log.Barriers.List(); len(pending) > 0 {
		return fmt.Errorf("barrier %d is pending", pending[0].ID)
	}
	for _, history := range k.histories {
		if err := cmp.Or(k.checkRecordSettled(history.key), k.checkStatementsSettled(history)); err != nil {
			return err
		}
	}
	return k.checkLogsEqual()
}

func (k *checker) checkLogsEqual() error {
	for _, n := range k.mesh.listUnretiredNodes() {
		if size := n.findProcess(0).verifier.Registry.Size(); size != k.log.Size() {
			return fmt.Errorf("%s has %d of %d registry log entries", n.id, size, k.log.Size())
		}
	}
	for _, n := range k.mesh.listUnretiredNodes() {
		k.checkRegistry(n.findProcess(0))
	}
	return nil
}

// checkRecordSettled requires that all owners have the same record and that its
// conflicts are stored evidence, even if each statement reached only one owner.
func (k *checker) checkRecordSettled(key certificate.Key) error {
	epoch := k.findEpoch(key)
	if epoch == nil || epoch.IsPruned(key.Round) {
		return nil
	}
	owners := k.mesh.getOwners(k.locateKey(key))
	first := k.loadDurableRecord(owners[0].current, key)
	for _, owner := range owners[1:] {
		if other := k.loadDurableRecord(owner.current, key); first.Join(other) || other.Join(first) {
			return fmt.Errorf("%s and %s have different records for %s", owners[0].id, owner.id, key)
		}
	}
	if missing := first.GetConflicting() &^ epoch.Quarantined; missing != 0 {
		return fmt.Errorf("member %d has a conflict for %s, but is not quarantined", missing.First(), key)
	}
	return nil
}

// checkStatementsSettled requires stored evidence against each signer that has two digests for the key
// in its owners' records and lists of statements without a record, taken together.
func (k *checker) checkStatementsSettled(history *keyHistory) error {
	key, epoch := history.key, k.findEpoch(history.key)
	if epoch == nil || history.equivocators&^k.stored.accused == 0 {
		return nil
	}
	signersByDigest := map[certificate.Digest]signerSet{}
	for _, owner := range k.mesh.getOwners(k.locateKey(key)) {
		for _, listed := range owner.findVoter().verifier.Replica.GetStatements().ListCertificates(key) {
			for _, signed := range listed.Signatures {
				if !listed.IsUnverified {
					signersByDigest[listed.HeadDigest] |= findSignerByKey(signed.PublicKey)
				}
			}
		}
		if epoch.IsPruned(key.Round) {
			continue
		}
		for _, set := range k.loadDurableRecord(owner.current, key).Sets {
			for index := range set.Members.All() {
				signersByDigest[set.Digest] |= findSignerByKey(epoch.Members[index].PublicKey)
			}
		}
	}
	var seen, conflicting signerSet
	for _, signed := range signersByDigest {
		seen, conflicting = seen|signed, conflicting|seen&signed
	}
	if missing := conflicting &^ k.stored.accused; missing != 0 {
		return fmt.Errorf("the owners store two statements of signer %d for %s, but it is not quarantined", missing.First(), key)
	}
	return nil
}
