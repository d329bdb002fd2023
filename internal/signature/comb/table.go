package comb

import "github.com/wilhaven/qcmesh/internal/signature/ifma"

// geometry is the shape of a table of multiples of a point P (Hamburg, "Fast and compact elliptic-curve
// cryptography": signed multi-comb).
//
// Tooth t of comb c is 2^((c*toothCount + t) * toothStride) P. Each comb has an entry for every sum of its teeth in
// which the last tooth is positive, and tooth t is positive if bit t of the entry's index is set, else negative.
// A scalar multiplication adds one entry per comb in each of columnCount columns, columnStride doublings apart.
type geometry struct {
	combCount, toothCount, toothStride int
	columnCount, columnStride          int
}

// journal/signature-verification.md compares these shapes with others.
var (
	// cachedGeometry takes 51 additions and 16 doublings with a table of 4.5 KiB.
	cachedGeometry = geometry{combCount: 3, toothCount: 5, toothStride: 17, columnCount: 17, columnStride: 1}
	// uncachedGeometry is the fixed-window method: 51 additions and 250 doublings with the odd multiples up to 31P.
	uncachedGeometry = geometry{combCount: 1, toothCount: 5, toothStride: 1, columnCount: 51, columnStride: 5}
	// baseGeometry takes 26 additions with a table of 96 KiB, and shares the doublings of the key.
	baseGeometry = geometry{combCount: 2, toothCount: maxToothCount, toothStride: 13, columnCount: 13, columnStride: 1}

	cachedSchedule   = buildSchedule(cachedGeometry)
	uncachedSchedule = buildSchedule(uncachedGeometry)
)

// Sizes that follow from the geometries.
const (
	maxToothCount      = 10
	cachedEntryCount   = 48
	uncachedEntryCount = 16
	baseEntryCount     = 1024
	keyScalarBits      = 255
	baseScalarBits     = 260
	stepCount          = 51 + 26
)

type keyTable [cachedEntryCount]ifma.Entry

// term identifies one of the two products in sB - kA.
type term int

const (
	baseTerm term = iota
	keyTerm
	termCount
)

// step doubles the accumulator doublingCount times, then adds the entry that digit selects for term.
type step struct {
	doublingCount int
	term          term
	digit         ifma.Digit
}

// schedule computes sB - kA, starting from the identity.
type schedule [stepCount]step

func buildSchedule(keyGeometry geometry) *schedule {
	steps := make([]step, 0, stepCount)
	previousBit := (keyGeometry.columnCount - 1) * keyGeometry.columnStride
	for bit := previousBit; bit >= 0; bit-- {
		for termIndex, g := range [termCount]geometry{baseTerm: baseGeometry, keyTerm: keyGeometry} {
			if bit%g.columnStride != 0 || bit/g.columnStride >= g.columnCount {
				continue
			}
			for comb := range g.combCount {
				steps = append(steps, step{previousBit - bit, term(termIndex), ifma.Digit{
					FirstBit:   bit + comb*g.toothCount*g.toothStride,
					BitStride:  g.toothStride,
					BitCount:   g.toothCount,
					FirstEntry: comb << (g.toothCount - 1),
				}})
				previousBit = bit
			}
		}
	}
	return (*schedule)(steps)
}

// groupElement is a pointer to the point type of an engine.
type groupElement[Point any] interface {
	*Point
	Add(a, b *Point) *Point
	Subtract(a, b *Point) *Point
	Double(a *Point) *Point
}

// computeEntries sets entries to the table of geometry g for the point tooth, which it overwrites.
func computeEntries[Point any, P groupElement[Point]](entries []Point, g geometry, tooth P, doubledTeeth []Point) {
	lastTooth := g.toothCount - 1
	for comb := range g.combCount {
		combEntries := entries[comb<<lastTooth:]
		first := P(&combEntries[0])
		for t := range g.toothCount {
			switch t {
			case 0:
				*first = *tooth
			case lastTooth:
				first.Subtract(tooth, first)
			default:
				first.Add(first, tooth)
			}
			if t < lastTooth || comb+1 < g.combCount {
				doubledTeeth[t] = *tooth.Double(tooth)
				for range g.toothStride - 1 {
					tooth.Double(tooth)
				}
			}
		}
		// Changing the sign of a tooth from negative to positive adds it twice.
		for t := range lastTooth {
			for index := range 1 << t {
				P(&combEntries[1<<t+index]).Add(&combEntries[index], &doubledTeeth[t])
			}
		}
	}
}
