package registrylog

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	proofResendInterval = 250 * time.Millisecond
	maxProofsPerMessage = 256
)

// proofPool holds the verified proofs that are not stored yet, one per signer.
type proofPool struct {
	pending  []*pendingProof
	bySigner map[certificate.PublicKey]*pendingProof
	// savedCount is the number of proofs in the store's proof space.
	savedCount uint64
	// reconciledCount is the number of logged proofs that the pool has seen.
	reconciledCount int
	hasUnpushed     bool
	nextResend      time.Time
}

type pendingProof struct {
	evidence certificate.Evidence
	since    time.Time
	isLogged bool
	isPushed bool
	// isOwn makes this node responsible for getting the proof into the log.
	isOwn bool
	// submitters first sent the proof to this registry owner. A request probably
	// waits there, so they get new entries directly.
	submitters []host.Peer
}

func (p *pendingProof) Code(c *codec.Coder) { codec.Evidence(&p.evidence, c) }

func (l *Log) getNextProofKey() storage.Key {
	return storage.Key{Space: host.SpaceProofs, Round: l.proofs.savedCount}
}

func (l *Log) loadProofs() {
	l.proofs.bySigner = make(map[certificate.PublicKey]*pendingProof)
	for saved := new(pendingProof); l.host.Load(l.getNextProofKey(), saved); l.proofs.savedCount++ {
		if l.host.Registry.FindEvidence(saved.evidence.PublicKey) == nil {
			l.addProof(&saved.evidence).isOwn = true
		}
	}
}

// addProof returns the pool's proof against evidence's signer, adding evidence
// if there is none.
func (l *Log) addProof(evidence *certificate.Evidence) *pendingProof {
	proof := l.proofs.bySigner[evidence.PublicKey]
	if proof == nil {
		proof = &pendingProof{evidence: *evidence, since: l.host.Now}
		l.proofs.bySigner[evidence.PublicKey] = proof
		l.proofs.pending = append(l.proofs.pending, proof)
		l.proofs.hasUnpushed = true
	}
	return proof
}

// SubmitConflicts turns the conflict slots of the record at round into evidence.
func (l *Log) SubmitConflicts(epoch *registry.Epoch, round uint64, r *record.Record) {
	for _, evidence := range l.ListConflictProofs(epoch, round, r, r.GetConflicting()&^epoch.Accused) {
		l.SubmitProof(&evidence)
	}
}

// ListConflictProofs returns the proofs against members, whose slots in r are conflicts.
func (l *Log) ListConflictProofs(epoch *registry.Epoch, round uint64, r *record.Record, members bitset.Set) []certificate.Evidence {
	var proofs []certificate.Evidence
	key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: round}
	for index := range members.All() {
		statements := r.GetStatements(index)
		proofs = append(proofs, certificate.NewEvidence(l.host.Genesis.Anchor.Mesh, epoch.Members[index].PublicKey, key, statements[0], statements[1]))
	}
	return proofs
}

// SubmitProof saves authentic evidence and sends it to the registry group until
// the log holds evidence against its signer, also across restarts.
func (l *Log) SubmitProof(evidence *certificate.Evidence) {
	if l.host.Registry.FindEvidence(evidence.PublicKey) != nil {
		return
	}
	// The statements passed the batch verifier, but quarantine is permanent and
	// every other node will apply the check in saveProof.
	proof, err := l.saveProof(evidence)
	if err != nil {
		l.host.Logger.Error("a stored conflict does not verify", "key", evidence.Key, "error", err)
		return
	}
	if proof.isOwn {
		return
	}
	proof.isOwn = true
	l.proofs.hasUnpushed, l.proofs.nextResend = true, time.Time{}
	l.host.Logger.Warn("signer equivocated", "publicKey", evidence.PublicKey.String(),
		"committee", evidence.Committee, "epoch", evidence.Epoch, "round", evidence.Round)
}

// saveProof returns the pool's proof against evidence's signer. If there is none,
// it verifies evidence and writes it to the store, so that a restart cannot make
// this node count a signer that it has excluded.
func (l *Log) saveProof(evidence *certificate.Evidence) (*pendingProof, error) {
	if known := l.proofs.bySigner[evidence.PublicKey]; known != nil {
		return known, nil
	}
	if err := l.checkProof(evidence); err != nil {
		return nil, err
	}
	proof := l.addProof(evidence)
	l.host.Put(l.getNextProofKey(), 0, proof)
	l.proofs.savedCount++
	return proof, nil
}

// JoinProofs saves the proofs from another node whose signers have no evidence
// in the log. It stops at the first invalid one.
func (l *Log) JoinProofs(source topology.NodeID, proofs []certificate.Evidence) {
	for index := range proofs {
		if l.host.Registry.FindEvidence(proofs[index].PublicKey) != nil {
			continue
		}
		if _, err := l.saveProof(&proofs[index]); err != nil {
			l.host.Logger.Warn("rejected evidence", "peer", source, "error", err)
			return
		}
	}
}

func (l *Log) checkProof(evidence *certificate.Evidence) error {
	return evidence.VerifyForMesh(l.host.Genesis.Anchor.Mesh)
}

// isProofVerified compares the whole proof. A match on the signer alone would let
// an invalid one take effect at some nodes and not at others.
func (l *Log) isProofVerified(evidence *certificate.Evidence) bool {
	known := l.proofs.bySigner[evidence.PublicKey]
	return known != nil && known.evidence == *evidence
}

func (l *Log) handleProofs(from host.Peer, m *wire.Proofs) {
	l.JoinProofs(from.Node, m.Evidence)
	for index := range m.Evidence {
		proof := l.proofs.bySigner[m.Evidence[index].PublicKey]
		if proof != nil && l.host.Group == topology.RegistryGroup && len(proof.submitters) < l.host.Layout.Replicas {
			proof.submitters = append(proof.submitters, from)
		}
	}
}

func (l *Log) listSubmitters() []host.Peer {
	var submitters []host.Peer
	for _, proof := range l.proofs.pending {
		for _, submitter := range proof.submitters {
			if !slices.Contains(submitters, submitter) {
				submitters = append(submitters, submitter)
			}
		}
	}
	return submitters
}

// reconcileProofs updates the pool after the log has grown.
func (l *Log) reconcileProofs() {
	logged := l.host.Registry.ListEvidence()
	for _, evidence := range logged[l.proofs.reconciledCount:] {
		if !evidence.Stored {
			l.addProof(&evidence.Evidence).isLogged = true
		}
	}
	l.proofs.reconciledCount = len(logged)
	l.proofs.pending = slices.DeleteFunc(l.proofs.pending, func(proof *pendingProof) bool {
		isStored := l.isQuarantined(proof.evidence.PublicKey)
		if isStored {
			delete(l.proofs.bySigner, proof.evidence.PublicKey)
		}
		return isStored
	})
}

func (l *Log) isQuarantined(signer certificate.PublicKey) bool {
	logged := l.host.Registry.FindEvidence(signer)
	return logged != nil && logged.Stored
}

// ListUnloggedProofs returns the known proofs whose signer has none in the log.
func (l *Log) ListUnloggedProofs() []certificate.Evidence {
	return l.selectUnlogged(func(*pendingProof) bool { return true })
}

func (l *Log) selectUnlogged(include func(*pendingProof) bool) []certificate.Evidence {
	var selected []certificate.Evidence
	for _, proof := range l.proofs.pending {
		if !proof.isLogged && include(proof) {
			selected = append(selected, proof.evidence)
		}
	}
	return selected
}

func (l *Log) buildProofMessages(include func(*pendingProof) bool) []*wire.Proofs {
	var messages []*wire.Proofs
	for chunk := range slices.Chunk(l.selectUnlogged(include), maxProofsPerMessage) {
		messages = append(messages, &wire.Proofs{Evidence: chunk})
	}
	return messages
}

// pushProofs floods new proofs, so that they take effect even while the
// registry group is down.
func (l *Log) pushProofs() {
	if !l.proofs.hasUnpushed {
		return
	}
	l.proofs.hasUnpushed = false
	l.resendProofs()
	isOrigin := slices.ContainsFunc(l.proofs.pending, func(proof *pendingProof) bool { return proof.isOwn && !proof.isPushed })
	for _, message := range l.buildProofMessages(func(proof *pendingProof) bool { return !proof.isPushed }) {
		l.flood(message, isOrigin)
	}
	for _, proof := range l.proofs.pending {
		proof.isPushed = true
	}
}

func (l *Log) resendProofs() {
	if len(l.proofs.pending) == 0 || !l.host.IsDue(l.proofs.nextResend) {
		return
	}
	l.proofs.nextResend = l.host.Now.Add(proofResendInterval)
	for _, message := range l.buildProofMessages(func(proof *pendingProof) bool { return proof.isOwn }) {
		l.host.Broadcast(topology.RegistryGroup, 0, message)
	}
}

// GetUnlogged returns the members of epoch with a proof that is not in the log.
func (l *Log) GetUnlogged(epoch *registry.Epoch) bitset.Set {
	var members bitset.Set
	if len(l.proofs.pending) > 0 {
		for index := range epoch.Members {
			if l.proofs.bySigner[epoch.Members[index].PublicKey] != nil {
				members |= bitset.Only(index)
			}
		}
	}
	return members &^ epoch.Accused
}

// ListMemberProofs returns the proofs against members, a subset of GetUnlogged(epoch).
func (l *Log) ListMemberProofs(epoch *registry.Epoch, members bitset.Set) []certificate.Evidence {
	var proofs []certificate.Evidence
	for index := range members.All() {
		proofs = append(proofs, l.proofs.bySigner[epoch.Members[index].PublicKey].evidence)
	}
	return proofs
}

// GetPendingSince returns when this node learned of the pending proof against signer.
func (l *Log) GetPendingSince(signer certificate.PublicKey) time.Time {
	if proof := l.proofs.bySigner[signer]; proof != nil {
		return proof.since
	}
	return l.host.Now // logged in the current batch of events
}

// CountProofs returns the numbers of signers with pending and with stored evidence.
func (l *Log) CountProofs() (pendingCount, storedCount int) {
	pendingCount = len(l.proofs.pending)
	return pendingCount, l.proofs.reconciledCount - (pendingCount - len(l.ListUnloggedProofs()))
}
