package registry_test

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestSealAppliesOnlyWhileItsSuspensionLasts(t *testing.T) {
	selectEpoch := func(committee string, epoch uint64) []registry.Range {
		return []registry.Range{{Committee: committee, Epoch: epoch, ThroughRound: registry.AllRounds}}
	}
	defineEpoch := func(epoch uint64) *registry.Update {
		update := defineCommittee("eur", 1, "a")
		update.Committees[0].Epoch = epoch
		return update
	}
	begin := &registry.Update{Suspension: registry.Suspension{ID: 7, Epochs: selectEpoch("eur", 1)}}
	for name, test := range map[string]struct {
		between    *registry.Update
		isExpected bool
	}{
		"repetition":             {begin, true},
		"another committee":      {&registry.Update{Seals: selectEpoch("usd", 1)}, true},
		"an earlier suspension":  {&registry.Update{Suspension: registry.Suspension{ID: 6, Epochs: selectEpoch("usd", 1)}}, true},
		"a later suspension":     {&registry.Update{Suspension: registry.Suspension{ID: 8, Epochs: selectEpoch("usd", 1)}}, false},
		"seal of the successor":  {&registry.Update{Seals: selectEpoch("eur", 2)}, false},
		"prune of the successor": {&registry.Update{Seals: selectEpoch("eur", 2), Prunes: selectEpoch("eur", 2)}, false},
		"registration":           {defineEpoch(0), false},
		"withdrawal":             {&registry.Update{Suspension: registry.Suspension{ID: 7}}, false},
	} {
		log := registrytest.NewLog(t, 1)
		log.Apply(defineCommittee("eur", 1, "a"), defineEpoch(2), defineCommittee("usd", 1, "a"))
		log.Apply(begin)
		log.Apply(test.between)
		log.Apply(begin) // a delayed duplicate
		loaded, err := registry.LoadSnapshot(log.Genesis, log.AppendSnapshot(nil))
		require.NoError(t, err)
		require.Equal(t, name+": suspended", loaded.IsSuspended(loaded.FindEpoch("eur", 1), 1), test.isExpected)
		seal := &registry.Update{Seals: selectEpoch("eur", 1), Suspension: registry.Suspension{ID: 7}}
		log.AppendEntry(registry.Entry{Updates: []authority.Signed{log.Authority.Sign(seal)}})
		require.Equal(t, name+": sealed", log.FindEpoch("eur", 1).IsSealed(1), test.isExpected)
		require.Equal(t, name+": suspended afterwards", log.IsSuspended(log.FindEpoch("eur", 1), 1), false)
	}
}
