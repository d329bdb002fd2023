package proofpool

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// savedProofs is the append-only sequence of proofs in the store. It lets a restart
// exclude every signer that the node has excluded before.
type savedProofs struct {
	host  *host.Host
	count uint64
	// gapFillers overwrite the proofs that a salvage has lost, so that later starts read past them.
	gapFillers []gapFiller
}

type gapFiller struct {
	index uint64
	proof storedProof
}

// storedProof is a proof as a stored value.
type storedProof certificate.Evidence

func (p *storedProof) Code(c *codec.Coder) { codec.Evidence((*certificate.Evidence)(p), c) }

func getProofKey(index uint64) storage.Key {
	return storage.Key{Space: host.SpaceProofs, Round: index}
}

// findGapLimit returns the index below which the store may lack proofs. It is 0 except after a salvage.
func (s *savedProofs) findGapLimit() uint64 {
	h := s.host
	if h.GetStore().GetOrigin() != storage.OriginSalvaged {
		return 0
	}
	spaces, _, err := h.GetStore().ListSpaces(h.GetDurableEnd(), host.SpaceProofs, host.SpaceProofs, 1)
	if err != nil {
		h.Fail(fmt.Errorf("find the last saved proof: %w", err))
	}
	if len(spaces) == 0 {
		return 0
	}
	return spaces[0].HighestRound
}

// loadProofs returns the saved proofs that isNeeded selects. It writes nothing.
func (s *savedProofs) loadProofs(isNeeded func(*certificate.Evidence) bool) (proofs []certificate.Evidence) {
	var saved storedProof
	for index, gapLimit := uint64(0), s.findGapLimit(); index <= max(s.count, gapLimit); index++ {
		if !s.host.Load(getProofKey(index), &saved) {
			continue
		}
		for ; s.count < index; s.count++ {
			s.gapFillers = append(s.gapFillers, gapFiller{s.count, saved})
		}
		s.count++
		if evidence := (*certificate.Evidence)(&saved); isNeeded(evidence) {
			proofs = append(proofs, *evidence)
		}
	}
	return proofs
}

func (s *savedProofs) fillGaps() {
	for _, filler := range s.gapFillers {
		s.host.PutUnreported(getProofKey(filler.index), 0, &filler.proof)
	}
	s.gapFillers = nil
}

func (s *savedProofs) appendProof(evidence *certificate.Evidence) {
	s.host.Put(getProofKey(s.count), 0, (*storedProof)(evidence))
	s.count++
}
