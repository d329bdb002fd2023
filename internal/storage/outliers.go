package storage

const (
	maxLowOutlierCount = 32
	// A row of up to maxUnorderedCount entries has only outliers.
	maxUnorderedCount = 16
	// A gap of minOutlierGapRatio times the mean separates the outliers from the other rounds.
	minOutlierGapRatio = 16
)

// outliers describes the few lowest rounds of a spaceRow that lie apart from the rest, as those of old records do that a
// re-check has rewritten. Without it, each would lead the lookups of all later rounds to its run. The zero value has none.
type outliers struct {
	count uint32
	// through is the round before the first other one, or else the highest.
	through uint64
	// filter is a Bloom filter of their rounds.
	filter uint64
}

func computeOutlierBits(round uint64) uint64 {
	hash := mixBits(round)
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

// findOutliers is for a row with entryCount rounds up to highest. lowestRounds has the first maxLowOutlierCount+1, or all.
func findOutliers(lowestRounds []uint64, entryCount int, highest uint64) (found outliers) {
	if entryCount <= maxUnorderedCount {
		found = outliers{count: uint32(entryCount), through: highest}
	} else {
		for index := 1; index < min(len(lowestRounds), entryCount-1); index++ {
			round := lowestRounds[index]
			if (round-lowestRounds[index-1])/minOutlierGapRatio >= (highest-round)/uint64(entryCount-1-index) {
				found = outliers{count: uint32(index), through: round - 1}
			}
		}
	}
	for _, round := range lowestRounds[:found.count] {
		found.filter |= computeOutlierBits(round)
	}
	return found
}

// covers reports whether only an outlier could have round.
func (o *outliers) covers(round uint64) bool { return o.count > 0 && round <= o.through }

func (o *outliers) excludes(round uint64) bool {
	return o.covers(round) && computeOutlierBits(round)&^o.filter != 0
}
