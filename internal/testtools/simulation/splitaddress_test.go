package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// A random schedule repairs a split address when its faults stop. Here it stays split.
func TestAddressThatStaysSplitLeavesOneActiveCopy(t *testing.T) {
	// The bits are those of node.routes. The duplicated node is node 0.
	for _, routes := range []uint64{0b00000, 0b00001, 0b00010, 0b00011, 0b00110, 0b00111, 0b01110, 0b01111, 0b11110, 0b11111} {
		t.Run(fmt.Sprintf("routes %05b", routes), func(t *testing.T) {
			runScenario(t, 5, 1, func(s *scenario) {
				n := s.nodes[0]
				s.expectVerdict(n.getProcess().submit(certificateX), certificate.VerdictAccept)
				n.duplicate(n.current.image)
				n.routes = routes
				s.runFor(5 * longWait)
				voter := n.findVoter()
				if voter == nil {
					t.Fatalf("%s has no active copy", n.id)
				}
				s.expectUndisturbed(append(listProcesses(s.nodes[1:]), voter), func() { s.expectRefusalOfY(s.nodes[1].getProcess()) })
				for _, d := range n.disks {
					if p := d.process; p != nil && p != voter && p.verifier.Active {
						t.Errorf("both %s and %s are active", voter, p)
					}
				}
			})
		})
	}
}
