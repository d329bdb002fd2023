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
	oldest, old := epochAge{200 * day, 199 * day, 199 * day}, epochAge{100 * day, 99 * day, 99 * day}
	recent, rechecked := epochAge{89 * day, day, day}, epochAge{100 * day, 89 * day, 99 * day}
	type agesByNumber = map[uint64]epochAge
	ascending := []uint64{1, 2, 3, 4}
	for name, test := range map[string]struct {
		registered, sealed []uint64
		ages               agesByNumber
		expected           string
	}{
		"no acceptance":                    {ascending, nil, nil, "expired [], in use [], 3 younger"},
		"unused successors":                {ascending, nil, agesByNumber{1: old}, "expired [], in use [], 3 younger"},
		"recent successor":                 {ascending, nil, agesByNumber{1: old, 2: recent}, "expired [], in use [], 3 younger"},
		"old successor":                    {ascending, nil, agesByNumber{1: old, 2: rechecked}, "expired [1], in use [], 2 younger"},
		"skipped epochs":                   {ascending, nil, agesByNumber{1: oldest, 4: old}, "expired [1 2 3], in use [], 0 younger"},
		"re-check of an old key":           {ascending, nil, agesByNumber{1: old, 2: rechecked, 4: {100 * day, 0, 100 * day}}, "expired [1], in use [2 3], 0 younger"},
		"re-check of a trial":              {ascending, nil, agesByNumber{1: old, 3: {200 * day, 0, 200 * day}}, "expired [], in use [1 2], 1 younger"},
		"idle after a successor's use":     {ascending, nil, agesByNumber{2: old, 4: oldest}, "expired [1], in use [2 3], 0 younger"},
		"each epoch sealed after use":      {ascending, []uint64{1, 2, 3}, agesByNumber{1: oldest, 2: old, 3: recent}, "expired [1], in use [], 2 younger"},
		"sealed highest epoch":             {ascending, []uint64{4}, agesByNumber{1: oldest, 4: old}, "expired [], in use [], 2 younger"},
		"sealed mistake below a new epoch": {ascending, []uint64{2}, agesByNumber{1: old, 2: oldest, 4: recent}, "expired [], in use [], 3 younger"},
		"sealed mistake that came first":   {[]uint64{3, 1, 2, 4}, []uint64{1, 3}, agesByNumber{3: oldest, 1: old, 2: recent}, "expired [], in use [], 3 younger"},
		"interim epoch":                    {[]uint64{1, 3, 4, 2}, nil, agesByNumber{1: old, 2: recent}, "expired [], in use [], 3 younger"},
		"new epoch below an old one":       {[]uint64{1, 3, 2}, nil, agesByNumber{1: oldest, 3: old}, "expired [1], in use [], 1 younger"},
	} {
		log, ages := registrytest.NewLog(t, 1), epochAges{}
		log.Apply(&registry.Update{Lineage: []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}}})
		for _, number := range test.registered {
			log.Apply(&registry.Update{Committees: []registry.Committee{{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"a"}}}})
		}
		for _, number := range test.sealed {
			log.Apply(&registry.Update{Seals: []registry.Range{{Committee: "eur", Epoch: number, ThroughRound: registry.AllRounds}}})
		}
		for number, age := range test.ages {
			ages[log.FindEpoch("eur", number).ID] = age
		}
		result := classifyEpochs(listEpochSequences(log.State), ages, 90*day)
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
			{EarliestUnixTimeMs: latest.Milliseconds(), LatestUnixTimeMs: latest.Milliseconds(), LatestMarkUnixTimeMs: latest.Milliseconds()},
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
		require.Equal(t, name, ages, epochAges{0: {3 * day, day, wrong[0].sinceLastMark}})
	}
	ages := epochAges{}
	ages.addGroup([]epochAges{correct, measureAges(1000*day, 1020*day, 1003*day)})
	require.Equal(t, "mark from a clock that was ahead", ages, epochAges{0: {3 * day, 0, day}})
}

func TestChangesDuringARunNarrowItsSelection(t *testing.T) {
	defineEpoch := func(number uint64) registry.Committee {
		return registry.Committee{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"a"}}
	}
	sealEpochs := func(numbers ...uint64) (update registry.Update) {
		for _, number := range numbers {
			update.Seals = append(update.Seals, registry.Range{Committee: "eur", Epoch: number, ThroughRound: registry.AllRounds})
		}
		return update
	}
	for name, test := range map[string]struct {
		update   registry.Update
		expected []uint64
	}{
		"own seals":                       {sealEpochs(1, 3), []uint64{1, 3}},
		"sealed successor":                {sealEpochs(4), nil},
		"successor sealed with own seals": {sealEpochs(1, 3, 4), nil},
		"new interim epoch":               {registry.Update{Committees: []registry.Committee{defineEpoch(2)}}, []uint64{1}},
		"new highest epoch":               {registry.Update{Committees: []registry.Committee{defineEpoch(5)}}, []uint64{1, 3}},
	} {
		log := registrytest.NewLog(t, 1)
		log.Apply(&registry.Update{
			Lineage:    []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
			Committees: []registry.Committee{defineEpoch(1), defineEpoch(3), defineEpoch(4)},
		})
		run := &retentionRun{state: log.State, age: day, firstNewID: log.EpochCount()}
		run.ages = epochAges{log.FindEpoch("eur", 4).ID: {2 * day, 0, 0}}
		result := classifyEpochs(listEpochSequences(log.State), run.ages, day)
		log.Apply(&test.update)
		run.narrowSelection(result)
		require.Equal(t, name, listEpochNumbers(result.Epochs), test.expected)
	}
}
