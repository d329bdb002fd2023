// Package proofpool holds the proofs of equivocation that the registry log has not stored yet (pool.go, query.go), so
// that they take effect at once. It verifies them off the event loop (check.go), floods them, and submits them to the registry group (send.go).
package proofpool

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
	"github.com/wilhaven/qcmesh/internal/protocol/membership"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Pool holds the proofs that are not stored yet. Thousands of signers may
// equivocate at once, so no event of the protocol scans all of them.
type Pool struct {
	host    *host.Host
	members *membership.View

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

// New returns an empty pool.
func New(h *host.Host, members *membership.View) *Pool {
	return &Pool{
		host: h, members: members,
		bySigner: make(map[certificate.PublicKey]*pendingProof), lastUnverified: make(map[certificate.PublicKey]*pendingProof),
	}
}

// Flush starts the waiting checks, and sends the new proofs.
func (p *Pool) Flush() {
	p.startChecks()
	p.pushProofs()
}

type pendingProof struct {
	evidence certificate.Evidence
	since    time.Time
	// inLog is the log's proof against the signer, or nil.
	inLog *registry.LoggedEvidence
	// unloggedElement is in Pool.unlogged until inLog is set.
	unloggedElement *list.Element
	sendState
}

func (p *pendingProof) Code(c *codec.Coder) { codec.Evidence(&p.evidence, c) }

func (p *pendingProof) isStored() bool { return p.inLog != nil && p.inLog.Stored }

// findProof returns a proof against signer, a verified one if possible, or nil.
func (p *Pool) findProof(signer certificate.PublicKey) *pendingProof {
	if proof := p.bySigner[signer]; proof != nil {
		return proof
	}
	return p.lastUnverified[signer]
}

func (p *Pool) getNextProofKey() storage.Key {
	return storage.Key{Space: host.SpaceProofs, Round: p.savedCount}
}

// Load verifies the saved proofs again, because SubmitProof saves them first.
func (p *Pool) Load() {
	var proofs []certificate.Evidence
	for saved := new(pendingProof); p.host.Load(p.getNextProofKey(), saved); p.savedCount++ {
		if p.IsNewSigner(&saved.evidence) {
			proofs = append(proofs, saved.evidence)
		}
	}
	for index, err := range p.verifyInParallel(proofs) {
		if err == nil {
			p.startSubmitting(p.addProof(&proofs[index]))
		}
	}
}

// LoadSalvaged returns the proof at key, unless Load has read it. A salvage can keep proofs behind a lost one.
func (p *Pool) LoadSalvaged(key storage.Key) (evidence certificate.Evidence, isFound bool) {
	saved := new(pendingProof)
	isFound = key.Round >= p.savedCount && p.host.Load(key, saved)
	return saved.evidence, isFound
}

// AdoptProofs saves and submits the valid proofs whose signers have none yet. It is for the start of a node.
func (p *Pool) AdoptProofs(proofs []certificate.Evidence) {
	proofs = p.SelectUnchecked(proofs, p.IsNewSigner)
	for index, err := range p.verifyInParallel(proofs) {
		if err == nil && p.IsNewSigner(&proofs[index]) {
			adopted := p.addProof(&proofs[index])
			p.writeProof(adopted)
			p.startSubmitting(adopted)
		}
	}
}

func (p *Pool) writeProof(proof *pendingProof) {
	p.host.Put(p.getNextProofKey(), 0, proof)
	p.savedCount++
}

// IsNewSigner reports whether this node has no verified proof against evidence's signer.
func (p *Pool) IsNewSigner(evidence *certificate.Evidence) bool {
	return p.bySigner[evidence.PublicKey] == nil && p.host.Registry.Signers.FindEvidence(evidence.PublicKey) == nil
}

// addProof returns the pool's proof against the signer of the verified evidence,
// adding evidence if there is none.
func (p *Pool) addProof(evidence *certificate.Evidence) *pendingProof {
	proof := p.bySigner[evidence.PublicKey]
	if proof == nil {
		proof = &pendingProof{evidence: *evidence, since: p.GetPendingSince(evidence.PublicKey)}
		p.bySigner[evidence.PublicKey] = proof
		proof.unloggedElement = p.unlogged.PushBack(proof)
		p.sender.unpushed = append(p.sender.unpushed, proof)
	}
	return proof
}

// SubmitConflicts submits a proof for each member that has two statements in r, the record at round.
func (p *Pool) SubmitConflicts(epoch *registry.Epoch, round uint64, r *record.Record) {
	for _, evidence := range p.ListConflictProofs(epoch, round, r, r.GetConflicting()&^epoch.Accused) {
		p.SubmitProof(&evidence)
	}
}

// ListConflictProofs returns the proofs against members, each of which has two statements in r.
func (p *Pool) ListConflictProofs(epoch *registry.Epoch, round uint64, r *record.Record, members bitset.Set) []certificate.Evidence {
	var proofs []certificate.Evidence
	key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: round}
	for index := range members.All() {
		statements := r.GetStatements(index)
		proofs = append(proofs, certificate.NewEvidence(p.host.Genesis.Anchor.Mesh, epoch.Members[index].PublicKey, key, statements[0], statements[1]))
	}
	return proofs
}

// SubmitProof saves evidence whose statements have passed a signature check, and
// stops counting its signer. It sends the proof to the registry group until the
// log holds evidence against that signer, also across restarts.
//
// Quarantine is permanent, so the proof first gets the check that every other
// node will apply. Until then it can delay a verdict but cannot cause a refusal.
func (p *Pool) SubmitProof(evidence *certificate.Evidence) {
	if !p.IsNewSigner(evidence) {
		p.reportProof(evidence)
		return
	}
	if last := p.lastUnverified[evidence.PublicKey]; last != nil && last.evidence == *evidence {
		return
	}
	proof := &pendingProof{evidence: *evidence, since: p.GetPendingSince(evidence.PublicKey)}
	p.writeProof(proof)
	p.unverified, p.lastUnverified[evidence.PublicKey] = append(p.unverified, proof), proof
	p.CheckLater([]certificate.Evidence{*evidence}, p.IsNewSigner, p.finishSubmission)
}

// finishSubmission applies the result of the check of the oldest unverified proof.
func (p *Pool) finishSubmission() {
	proof := p.unverified[0]
	p.unverified[0], p.unverified = nil, p.unverified[1:]
	if p.IsNewSigner(&proof.evidence) {
		if err := p.checkProof(&proof.evidence); err != nil {
			p.host.Logger.Error("a stored conflict does not verify", "key", proof.evidence.Key, "error", err)
		} else {
			p.addProof(&proof.evidence)
		}
	}
	p.reportProof(&proof.evidence)
	if p.lastUnverified[proof.evidence.PublicKey] == proof {
		delete(p.lastUnverified, proof.evidence.PublicKey)
	}
}

// reportProof logs an equivocation and starts to submit the verified proof against evidence's
// signer, if the pool has one and the registry log has none.
func (p *Pool) reportProof(evidence *certificate.Evidence) {
	proof := p.bySigner[evidence.PublicKey]
	if proof == nil || proof.ownElement != nil || p.host.Registry.Signers.FindEvidence(evidence.PublicKey) != nil {
		return
	}
	p.startSubmitting(proof)
	p.host.Logger.Warn("signer equivocated", "publicKey", evidence.PublicKey.String(),
		"committee", evidence.Committee, "epoch", evidence.Epoch, "round", evidence.Round)
}

// JoinProofs saves the valid proofs from another node whose signers have none
// yet, so that a restart cannot make this node count a signer that it has excluded.
// It verifies on the event loop only the proofs that DeferMessage has not seen.
func (p *Pool) JoinProofs(source topology.NodeID, proofs []certificate.Evidence) {
	var rejection error
	for index := range proofs {
		if !p.IsNewSigner(&proofs[index]) {
			continue
		}
		if err := p.checkProof(&proofs[index]); err != nil {
			rejection = err
			continue
		}
		p.writeProof(p.addProof(&proofs[index]))
	}
	if rejection != nil {
		p.host.Logger.Warn("rejected evidence", "peer", source, "error", rejection)
	}
}

// IsProofVerified reports whether exactly this proof has passed its check. A match on the
// signer alone would let an invalid proof take effect at some nodes and not at others.
func (p *Pool) IsProofVerified(evidence *certificate.Evidence) bool {
	if err, isChecked := p.checker.results[*evidence]; isChecked {
		return err == nil
	}
	known := p.bySigner[evidence.PublicKey]
	return known != nil && known.evidence == *evidence
}

// Reconcile updates the pool after the log has grown.
func (p *Pool) Reconcile() {
	logged := p.host.Registry.Signers.ListEvidence()
	for _, evidence := range logged[p.reconciledCount:] {
		if evidence.Stored && p.bySigner[evidence.PublicKey] == nil {
			continue
		}
		proof := p.addProof(&evidence.Evidence)
		p.unlogged.Remove(proof.unloggedElement)
		p.sender.stopSubmitting(proof)
		proof.inLog, proof.unloggedElement = evidence, nil
		p.logged = append(p.logged, proof)
	}
	p.reconciledCount = len(logged)
	for len(p.logged) > 0 && p.logged[0].isStored() {
		delete(p.bySigner, p.logged[0].evidence.PublicKey)
		p.logged[0], p.logged = nil, p.logged[1:]
	}
	p.sender.removeServedSubmitters()
}
