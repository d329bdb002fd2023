package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// refusingFacts each make a bare majority refuse a certificate, which they return.
var refusingFacts = map[string]func(*scenario) submission{
	"evidence": func(s *scenario) submission {
		s.nodes[0].getProcess().submitProofs(s.declareEquivocation(1))
		return certificateX
	},
	"parent": func(s *scenario) submission {
		s.applyAtFirstOwner(buildParentUpdate("image", certificateX.valid))
		return certificateX
	},
	"seal": func(s *scenario) submission {
		s.applyAtFirstOwner(&registry.Update{Seals: buildPruneUpdate(scenarioKey.Round).Seals})
		return certificateX
	},
	"conflict": func(s *scenario) submission {
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		return certificateY
	},
}

// injectIntactFault crashes, starts or partitions random nodes, or changes the epoch. No disk loses a synced write.
func (s *scenario) injectIntactFault() {
	n := s.nodes[s.random.IntN(len(s.nodes))]
	switch p := n.getProcess(); s.random.IntN(6) {
	case 0:
		n.crash()
	case 1, 2:
		n.crash()
		n.start()
	case 3:
		s.network.removeFilters()
		s.isolateNodes(n, s.nodes[s.random.IntN(len(s.nodes))])
	case 4:
		s.network.removeFilters()
	default:
		if p != nil && p.verifier.Active {
			p.submitProofs(s.declareEquivocation(9 + s.random.IntN(3)))
		}
	}
	s.runFor(time.Duration(s.random.Int64N(int64(time.Millisecond << s.random.IntN(11)))))
}

func TestNoMinorityMarkRemainsOnceEveryOwnerIsBackWithItsDisk(t *testing.T) {
	const seedCount, faultCount = 20, 25
	for _, replicas := range []int{5, 6} {
		for name, addFact := range refusingFacts {
			t.Run(fmt.Sprintf("%s in a group of %d", name, replicas), func(t *testing.T) {
				runScenarioSeeds(t, replicas, 1, seedCount, func(s *scenario) {
					laggards := s.nodes[s.layout.Majority():]
					s.isolateNodes(laggards...)
					refused := addFact(s)
					s.runFor(longWait)
					s.endorseAt(refused, laggards...)
					for range faultCount {
						s.injectIntactFault()
					}
					s.waitUntilVoid(refused)
				})
			})
		}
	}
}
