package registry

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
)

// LoggedEvidence is the first valid proof against a signer in the log.
type LoggedEvidence struct {
	certificate.Evidence
	// Stored reports that the proof's barrier is complete.
	Stored bool
}

// FindEvidence returns the proof against publicKey, or nil.
func (t *SignerTable) FindEvidence(publicKey certificate.PublicKey) *LoggedEvidence {
	return t.evidenceBySigner[publicKey]
}

// ListEvidence returns one proof per accused signer, in log order.
func (t *SignerTable) ListEvidence() []*LoggedEvidence { return slices.Clip(t.evidence) }

func (t *SignerTable) addEvidence(proof *certificate.Evidence) *LoggedEvidence {
	logged := &LoggedEvidence{Evidence: *proof}
	t.evidence = append(t.evidence, logged)
	setMapEntry(&t.evidenceBySigner, proof.PublicKey, logged)
	return logged
}

// applyEvidence also keeps a proof against an undeclared key: a restore can
// import evidence before it replays the signer's declaration.
func (s *State) applyEvidence(proof *certificate.Evidence) {
	barrier, selection := &pendingBarrier{evidence: s.Signers.addEvidence(proof)}, s.selectSignersByKey(proof.PublicKey)
	s.addAffectedSigners(barrier, &selection)
	s.openBarrier(barrier)
}

// storeEvidence looks the committees up again, because the signer may have joined
// one while the barrier was pending.
func (s *State) storeEvidence(logged *LoggedEvidence) {
	logged.Stored = true
	for _, committee := range s.selectSignersByKey(logged.PublicKey).committees {
		s.views.markStale(committee)
	}
}
