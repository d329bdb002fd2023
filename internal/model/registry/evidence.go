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
func (s *State) FindEvidence(publicKey certificate.PublicKey) *LoggedEvidence {
	return s.evidenceBySigner[publicKey]
}

// ListEvidence returns one proof per accused signer, in log order.
func (s *State) ListEvidence() []*LoggedEvidence { return slices.Clip(s.evidence) }

// applyEvidence also keeps a proof against an undeclared key: a restore can
// import evidence before it replays the signer's declaration.
func (s *State) applyEvidence(proof *certificate.Evidence) {
	logged := &LoggedEvidence{Evidence: *proof}
	s.evidence = append(s.evidence, logged)
	setMapEntry(&s.evidenceBySigner, proof.PublicKey, logged)
	barrier, selection := &pendingBarrier{evidence: logged}, s.selectSignersByKey(proof.PublicKey)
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
