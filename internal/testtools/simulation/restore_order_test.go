package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRestoreOrderNeedsANewIDAndRaisesTheIncarnation(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		restore := registry.Restore{ID: s.restores.chooseID()}
		s.orderRestore(restore)
		s.applyUpdate(&registry.Update{Restores: []registry.Restore{restore}})
		s.waitUntilSettled()
		p, minIncarnation := s.getOwners(0)[0].getProcess(), restore.ID+registry.MinRestoreIDStep
		sendOrder := func() (err error) {
			order := &registry.RestoreOrder{Restore: restore, BootIDs: []uint64{uint64(p.verifier.Recovery.GetStatus().Boot)}, MinIncarnation: minIncarnation}
			p.runEvent(func() { err = p.verifier.Recovery.BeginRestore(meshAuthority.Sign(order)) })
			return err
		}
		require.ErrorContains(t, sendOrder(), "expected one above the logged restore")

		restore.ID++
		require.NoError(t, sendOrder())
		s.orderRestore(restore)
		s.applyUpdate(&registry.Update{Restores: []registry.Restore{restore}})
		require.Equal(t, "incarnation above the minimum", uint64(p.verifier.Recovery.GetStatus().Incarnation) > minIncarnation, true)
	})
}
