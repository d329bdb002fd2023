package registrylog

import (
	"container/list"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// proofPool holds the proofs that are not stored yet. Thousands of signers may
// equivocate at once, so no event of the protocol scans all of them.
type proofPool struct {
	// bySigner has one verified proof per signer. Each is in unlogged or in logged.
	bySigner map[certificate.PublicKey]*pendingProof
	unlogged list.List // of *pendingProof
	// logged is in log order, and starts with a proof that is not stored.
	logged []*pendingProof
	// reconciledCount is the number of logged proofs that the pool has seen.
	reconciledCount int

	// unverified is the queue of submitted proofs that wait for their check, and
	// lastUnverified has the newest of them for each signer.
	unverified     []*pendingProof
	lastUnverified map[certificate.PublicKey]*pendingProof

	// savedCount is the number of proofs in the store's proof space.
	savedCount uint64
	checker    proofChecker
	sender     proofSender
}

type pendingProof struct {
	evidence certificate.Evidence
	since    time.Time
	// inLog is the log's proof against the signer, or nil.
	inLog *registry.LoggedEvidence
	// unloggedElement is in proofPool.unlogged until inLog is set.
	unloggedElement *list.Element
	sendState
}

func (p *pendingProof) Code(c *codec.Coder) { codec.Evidence(&p.evidence, c) }

func (p *pendingProof) isStored() bool { return p.inLog != nil && p.inLog.Stored }

// findProof returns a proof against signer, a verified one if possible, or nil.
func (p *proofPool) findProof(signer certificate.PublicKey) *pendingProof {
	if proof := p.bySigner[signer]; proof != nil {
		return proof
	}
	return p.lastUnverified[signer]
}

func (l *Log) getNextProofKey() storage.Key {
	return storage.Key{Space: host.SpaceProofs, Round: l.proofs.savedCount}
}

// loadProofs verifies the saved proofs again, because SubmitProof saves them first.
func (l *Log) loadProofs() {
	l.proofs.bySigner = make(map[certificate.PublicKey]*pendingProof)
	l.proofs.lastUnverified = make(map[certificate.PublicKey]*pendingProof)
	var proofs []certificate.Evidence
	for saved := new(pendingProof); l.host.Load(l.getNextProofKey(), saved); l.proofs.savedCount++ {
		if l.isNewSigner(&saved.evidence) {
			proofs = append(proofs, saved.evidence)
		}
	}
	for index, err := range l.verifyInParallel(proofs) {
		if err == nil {
			l.startSubmitting(l.addProof(&proofs[index]))
		}
	}
}

// adoptProofs saves and submits the valid proofs whose signers have none yet. It is for the start of a node.
func (l *Log) adoptProofs(proofs []certificate.Evidence) {
	proofs = l.selectUnchecked(proofs, l.isNewSigner)
	for index, err := range l.verifyInParallel(proofs) {
		if err == nil && l.isNewSigner(&proofs[index]) {
			adopted := l.addProof(&proofs[index])
			l.writeProof(adopted)
			l.startSubmitting(adopted)
		}
	}
}

func (l *Log) writeProof(proof *pendingProof) {
	l.host.Put(l.getNextProofKey(), 0, proof)
	l.proofs.savedCount++
}

// isNewSigner reports whether this node has no verified proof against evidence's signer.
func (l *Log) isNewSigner(evidence *certificate.Evidence) bool {
	return l.proofs.bySigner[evidence.PublicKey] == nil && l.host.Registry.FindEvidence(evidence.PublicKey) == nil
}

// addProof returns the pool's proof against the signer of the verified evidence,
// adding evidence if there is none.
func (l *Log) addProof(evidence *certificate.Evidence) *pendingProof {
	pool := &l.proofs
	proof := pool.bySigner[evidence.PublicKey]
	if proof == nil {
		proof = &pendingProof{evidence: *evidence, since: l.GetPendingSince(evidence.PublicKey)}
		pool.bySigner[evidence.PublicKey] = proof
		proof.unloggedElement = pool.unlogged.PushBack(proof)
		pool.sender.unpushed = append(pool.sender.unpushed, proof)
	}
	return proof
}

// SubmitConflicts submits a proof for each member that has two statements in r, the record at round.
func (l *Log) SubmitConflicts(epoch *registry.Epoch, round uint64, r *record.Record) {
	for _, evidence := range l.ListConflictProofs(epoch, round, r, r.GetConflicting()&^epoch.Accused) {
		l.SubmitProof(&evidence)
	}
}

// ListConflictProofs returns the proofs against members, each of which has two statements in r.
func (l *Log) ListConflictProofs(epoch *registry.Epoch, round uint64, r *record.Record, members bitset.Set) []certificate.Evidence {
	var proofs []certificate.Evidence
	key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: round}
	for index := range members.All() {
		statements := r.GetStatements(index)
		proofs = append(proofs, certificate.NewEvidence(l.host.Genesis.Anchor.Mesh, epoch.Members[index].PublicKey, key, statements[0], statements[1]))
	}
	return proofs
}

// SubmitProof saves evidence whose statements have passed a signature check, and
// stops counting its signer. It sends the proof to the registry group until the
// log holds evidence against that signer, also across restarts.
//
// Quarantine is permanent, so the proof first gets the check that every other
// node will apply. Until then it can delay a verdict but cannot cause a refusal.
func (l *Log) SubmitProof(evidence *certificate.Evidence) {
	pool := &l.proofs
	if !l.isNewSigner(evidence) {
		l.reportProof(evidence)
		return
	}
	if last := pool.lastUnverified[evidence.PublicKey]; last != nil && last.evidence == *evidence {
		return
	}
	proof := &pendingProof{evidence: *evidence, since: l.GetPendingSince(evidence.PublicKey)}
	l.writeProof(proof)
	pool.unverified, pool.lastUnverified[evidence.PublicKey] = append(pool.unverified, proof), proof
	l.checkLater([]certificate.Evidence{*evidence}, l.isNewSigner, l.finishSubmission)
}

// finishSubmission applies the result of the check of the oldest unverified proof.
func (l *Log) finishSubmission() {
	pool := &l.proofs
	proof := pool.unverified[0]
	pool.unverified[0], pool.unverified = nil, pool.unverified[1:]
	if l.isNewSigner(&proof.evidence) {
		if err := l.checkProof(&proof.evidence); err != nil {
			l.host.Logger.Error("a stored conflict does not verify", "key", proof.evidence.Key, "error", err)
		} else {
			l.addProof(&proof.evidence)
		}
	}
	l.reportProof(&proof.evidence)
	if pool.lastUnverified[proof.evidence.PublicKey] == proof {
		delete(pool.lastUnverified, proof.evidence.PublicKey)
	}
}

// reportProof logs an equivocation and starts to submit the verified proof against evidence's
// signer, if the pool has one and the registry log has none.
func (l *Log) reportProof(evidence *certificate.Evidence) {
	proof := l.proofs.bySigner[evidence.PublicKey]
	if proof == nil || proof.ownElement != nil || l.host.Registry.FindEvidence(evidence.PublicKey) != nil {
		return
	}
	l.startSubmitting(proof)
	l.host.Logger.Warn("signer equivocated", "publicKey", evidence.PublicKey.String(),
		"committee", evidence.Committee, "epoch", evidence.Epoch, "round", evidence.Round)
}

// JoinProofs saves the valid proofs from another node whose signers have none
// yet, so that a restart cannot make this node count a signer that it has excluded.
// It verifies on the event loop only the proofs that DeferMessage has not seen.
func (l *Log) JoinProofs(source topology.NodeID, proofs []certificate.Evidence) {
	var rejection error
	for index := range proofs {
		if !l.isNewSigner(&proofs[index]) {
			continue
		}
		if err := l.checkProof(&proofs[index]); err != nil {
			rejection = err
			continue
		}
		l.writeProof(l.addProof(&proofs[index]))
	}
	if rejection != nil {
		l.host.Logger.Warn("rejected evidence", "peer", source, "error", rejection)
	}
}

// isProofVerified reports whether exactly this proof has passed its check. A match on the
// signer alone would let an invalid proof take effect at some nodes and not at others.
func (l *Log) isProofVerified(evidence *certificate.Evidence) bool {
	if err, isChecked := l.proofs.checker.results[*evidence]; isChecked {
		return err == nil
	}
	known := l.proofs.bySigner[evidence.PublicKey]
	return known != nil && known.evidence == *evidence
}

// reconcileProofs updates the pool after the log has grown.
func (l *Log) reconcileProofs() {
	pool, logged := &l.proofs, l.host.Registry.ListEvidence()
	for _, evidence := range logged[pool.reconciledCount:] {
		if evidence.Stored && pool.bySigner[evidence.PublicKey] == nil {
			continue
		}
		proof := l.addProof(&evidence.Evidence)
		pool.unlogged.Remove(proof.unloggedElement)
		pool.sender.stopSubmitting(proof)
		proof.inLog, proof.unloggedElement = evidence, nil
		pool.logged = append(pool.logged, proof)
	}
	pool.reconciledCount = len(logged)
	for len(pool.logged) > 0 && pool.logged[0].isStored() {
		delete(pool.bySigner, pool.logged[0].evidence.PublicKey)
		pool.logged[0], pool.logged = nil, pool.logged[1:]
	}
	pool.sender.removeServedSubmitters()
}
