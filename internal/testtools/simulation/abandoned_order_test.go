package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Only one stale disk gets the order. The other owners' latest disks then return.
func TestStaleDiskWithAnAbandonedRestoreOrderIsRefilled(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		backups := collectImages(s.nodes)
		accepted := s.acceptNextKey(certificateX)
		s.runFor(longWait)
		latest := collectImages(s.nodes)
		rollBackData(s.nodes, backups)
		s.requireHold(s.nodes, accepted)

		p := s.nodes[0].getProcess()
		order := &registry.RestoreOrder{Restore: registry.Restore{ID: s.restores.chooseID()}, BootIDs: []uint64{uint64(p.verifier.Recovery.GetStatus().Boot)}}
		partition := s.isolateNodes(s.nodes[0])
		p.runEvent(func() {
			if err := p.verifier.Recovery.BeginRestore(meshAuthority.Sign(order)); err != nil {
				t.Error(err)
			}
		})
		s.runFor(longWait)
		rollBackData(s.nodes[1:], latest[1:])
		s.nodes[0].restartProcess()
		s.network.removeFilter(partition)
		s.acceptNextKey(accepted)
	})
}
