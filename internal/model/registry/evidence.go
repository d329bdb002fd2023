package registry

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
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
	epochs := s.listEpochsOfSigner(proof.PublicKey)
	for _, epoch := range epochs {
		epoch.markMember(logged)
	}
	s.openBarrier(&pendingBarrier{evidence: logged}, epochs)
}

// storeEvidence looks the epochs up again, because some may have been
// registered while the barrier was pending.
func (s *State) storeEvidence(logged *LoggedEvidence) {
	logged.Stored = true
	for _, epoch := range s.listEpochsOfSigner(logged.PublicKey) {
		epoch.markMember(logged)
	}
}

// markMember reflects the state of a proof against one of the epoch's members.
func (e *Epoch) markMember(logged *LoggedEvidence) {
	accused := bitset.Only(e.FindMember(&logged.PublicKey))
	e.Accused |= accused
	if logged.Stored {
		e.Quarantined |= accused
	}
}
