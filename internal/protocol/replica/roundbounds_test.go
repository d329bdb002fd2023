package replica

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// storedRounds is a space whose unordered runs end at coveredBound, unless that is 0.
type storedRounds struct {
	authentic, forged []uint64
	coveredBound      uint64
}

func (s storedRounds) visitRounds(visit func(uint64, bool) bool) error {
	for _, round := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.authentic, s.forged))))) {
		if round < s.coveredBound {
			break
		}
		if !visit(round, false) {
			return nil
		}
	}
	if s.coveredBound > 0 {
		visit(s.coveredBound, true)
	}
	return nil
}

func (s storedRounds) findBounds(t *testing.T) (bounds roundBounds, checkCount int) {
	t.Helper()
	bounds, err := findRoundBounds(s.visitRounds, func(round uint64) (bool, error) {
		checkCount++
		return slices.Contains(s.authentic, round), nil
	})
	require.NoError(t, err)
	bounds.outliers = append([]uint64(nil), bounds.outliers...)
	return bounds, checkCount
}

func TestRoundBoundsListEnormousRoundsAsOutliers(t *testing.T) {
	spread := []uint64{9 << 32, 8 << 32, 7 << 32, 6 << 32, 5 << 32, 4 << 32, 3 << 32, 2 << 32, 1 << 32}
	for _, test := range []struct {
		stored     storedRounds
		expected   roundBounds
		checkCount int
	}{
		{storedRounds{forged: []uint64{0}}, roundBounds{}, 1},
		{storedRounds{authentic: []uint64{1, 2, 3}}, roundBounds{true, 3, nil}, 1},
		{storedRounds{authentic: []uint64{1 << 40, 1<<40 + 1, 1<<40 + 2}}, roundBounds{true, 1<<40 + 2, nil}, 2},
		{storedRounds{authentic: []uint64{math.MaxUint64}}, roundBounds{true, 0, []uint64{math.MaxUint64}}, 1},
		{storedRounds{authentic: []uint64{7, 1 << 20, 1 << 63, math.MaxUint64}}, roundBounds{true, 7, []uint64{math.MaxUint64, 1 << 63, 1 << 20}}, 4},
		{storedRounds{authentic: spread[1:]}, roundBounds{true, 0, spread[1:]}, 8},
		{storedRounds{authentic: spread}, roundBounds{true, spread[0], nil}, 9},
		{storedRounds{authentic: []uint64{7, 1 << 63}, coveredBound: 1 << 20}, roundBounds{true, 1 << 20, []uint64{1 << 63}}, 1},
	} {
		if bounds, checkCount := test.stored.findBounds(t); !reflect.DeepEqual(bounds, test.expected) || checkCount != test.checkCount {
			t.Errorf("%+v has the bounds %+v after %d checks, expected %+v after %d", test.stored, bounds, checkCount, test.expected, test.checkCount)
		}
	}
}

func TestRoundBoundsHaveEveryAuthenticRoundAndIgnoreForgeries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawRounds := func(maxCount int) (rounds []uint64) {
		for range random.IntN(maxCount + 1) {
			offset := random.Uint64() >> []int{0, 48, 50, 60}[random.IntN(4)]
			rounds = append(rounds, []uint64{offset, offset, math.MaxUint64 - offset}[random.IntN(3)])
		}
		return rounds
	}
	for range 20_000 {
		stored := storedRounds{authentic: drawRounds(20), coveredBound: append(drawRounds(1), 0)[0]}
		expected, _ := stored.findBounds(t)
		stored.forged = drawRounds(20)
		bounds, _ := stored.findBounds(t)
		isOmitted := func(round uint64) bool {
			return !bounds.hasRounds || round > bounds.highest && !slices.Contains(bounds.outliers, round)
		}
		if !reflect.DeepEqual(bounds, expected) || slices.ContainsFunc(stored.authentic, isOmitted) || bounds.highest < stored.coveredBound || len(bounds.outliers) > maxOutlierCount {
			t.Fatalf("%+v has the bounds %+v, and %+v without forgeries", stored, bounds, expected)
		}
	}
}

func TestRoundBoundsReportAFailedRead(t *testing.T) {
	expected := errors.New("injected")
	_, err := findRoundBounds(storedRounds{authentic: []uint64{1, 2}}.visitRounds, func(round uint64) (bool, error) {
		if round == 2 {
			return false, expected
		}
		return true, nil
	})
	require.Equal(t, "error", err, expected)
}
