package retention

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const day = 24 * time.Hour

func TestRetentionNeedsAnOldAcceptanceInASuccessor(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	update := &registry.Update{
		Lineage: []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
		Seals:   []registry.Range{{Committee: "eur", Epoch: 4, ThroughRound: registry.AllRounds}},
	}
	for epoch := range uint64(5) { // each epoch's ID is its number
		update.Committees = append(update.Committees, registry.Committee{Name: "eur", Epoch: epoch, Threshold: 1, Members: []string{"a"}})
	}
	log.Apply(update)
	old, recent, rechecked := epochAge{100 * day, 99 * day}, epochAge{89 * day, day}, epochAge{100 * day, 89 * day}
	for name, test := range map[string]struct {
		ages     epochAges
		expected string
	}{
		"no acceptance":          {epochAges{}, "expired [], in use [], 3 younger"},
		"unused successors":      {epochAges{0: old}, "expired [], in use [], 3 younger"},
		"recent successor":       {epochAges{0: old, 1: recent}, "expired [], in use [], 3 younger"},
		"sealed successor":       {epochAges{0: old, 4: old}, "expired [], in use [], 3 younger"},
		"old successor":          {epochAges{0: old, 1: rechecked}, "expired [0], in use [], 2 younger"},
		"skipped epochs":         {epochAges{0: old, 3: old}, "expired [0 1 2], in use [], 0 younger"},
		"re-check of an old key": {epochAges{0: old, 1: rechecked, 3: old}, "expired [0], in use [1 2], 0 younger"},
	} {
		var result Result
		for _, sequence := range listEpochSequences(log.State) {
			sequence.classifyEpochs(test.ages, 90*day, &result)
		}
		actual := fmt.Sprintf("expired %v, in use %v, %d younger", listEpochNumbers(result.Epochs), listEpochNumbers(result.InUseEpochs), result.YoungerEpochCount)
		require.Equal(t, name, actual, test.expected)
	}
}

func listEpochNumbers(epochs []SupersededEpoch) (numbers []uint64) {
	for _, epoch := range epochs {
		numbers = append(numbers, epoch.Epoch)
	}
	return numbers
}

func TestOneWrongClockRaisesNoAge(t *testing.T) {
	measureAges := func(earliest, latest, now time.Duration) epochAges {
		ages := epochAges{}
		ages.addPage(&qcmeshv1.ScanMarksResponse{UnixTimeMs: now.Milliseconds(), EpochSummaries: []*qcmeshv1.EpochSummary{
			{EarliestUnixTimeMs: earliest.Milliseconds(), LatestUnixTimeMs: earliest.Milliseconds()},
			{EarliestUnixTimeMs: latest.Milliseconds(), LatestUnixTimeMs: latest.Milliseconds()},
		}})
		return ages
	}
	correct := measureAges(1000*day, 1002*day, 1003*day)
	for name, wrong := range map[string]epochAges{
		"clock that has jumped ahead": measureAges(1000*day, 1002*day, 2000*day),
		"clock that was behind":       measureAges(0, 2*day, 1003*day),
		"constant offset":             measureAges(0, 2*day, 3*day),
	} {
		ages := epochAges{}
		ages.addGroup([]epochAges{correct, wrong, correct})
		require.Equal(t, name, ages, epochAges{0: {3 * day, day}})
	}
}
