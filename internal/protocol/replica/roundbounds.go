package replica

import "cmp"

const (
	// maxOutlierCount bounds roundBounds.outliers. An epoch with more has random rounds, which no short list describes.
	maxOutlierCount = 8
	// A round is an outlier if it exceeds the next lower one, or 0, by more than minOutlierGap.
	minOutlierGap = 1 << 12
)

// roundBounds has the rounds of an epoch's records: each is at most highest, or among outliers.
// So a few enormous rounds hide no gap below them.
type roundBounds struct {
	hasRounds bool
	highest   uint64
	// outliers are descending, and above highest.
	outliers []uint64
}

// roundVisitor is host.Store.VisitRoundsDescending for one space.
type roundVisitor func(visit func(round uint64, coversLower bool) bool) error

// findRoundBounds returns bounds that depend only on the rounds for which hasRecord is true, so that no forgery can widen them.
// With ordinary round numbers, hasRecord is true at most twice.
func findRoundBounds(visitRounds roundVisitor, hasRecord func(round uint64) (bool, error)) (bounds roundBounds, err error) {
	visitErr := visitRounds(func(round uint64, coversLower bool) bool {
		if !coversLower {
			var isCounted bool
			if isCounted, err = hasRecord(round); !isCounted || err != nil {
				return err == nil
			}
		}
		return !bounds.addLowerRound(round, coversLower)
	})
	if len(bounds.outliers) > maxOutlierCount {
		bounds.highest, bounds.outliers = bounds.outliers[0], nil
	}
	return bounds, cmp.Or(err, visitErr)
}

// addLowerRound adds a round that is below all earlier ones unless coversLower, and reports whether lower rounds can no longer change the result.
func (b *roundBounds) addLowerRound(round uint64, coversLower bool) (isFinal bool) {
	b.hasRounds = true
	switch last := len(b.outliers) - 1; {
	case last >= 0 && b.outliers[last]-min(round, b.outliers[last]) <= minOutlierGap:
		b.highest, b.outliers = max(round, b.outliers[last]), b.outliers[:last]
	case coversLower || round <= minOutlierGap || len(b.outliers) > maxOutlierCount:
		b.highest = round
	default:
		b.outliers = append(b.outliers, round)
		return false
	}
	return true
}
