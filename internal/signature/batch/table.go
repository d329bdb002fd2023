package batch

import "github.com/wilhaven/qcmesh/internal/signature/simd"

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

// journal/decisions/signature-verification.md compares these shapes with others.
var (
	// cachedGeometry takes 51 additions and 16 doublings with a table of 4.5 KiB.
	cachedGeometry = geometry{combCount: 3, toothCount: 5, toothStride: 17, columnCount: 17, columnStride: 1}
	// uncachedGeometry is the fixed-window method: 51 additions and 250 doublings with the odd multiples up to 31P.
	uncachedGeometry = geometry{combCount: 1, toothCount: 5, toothStride: 1, columnCount: 51, columnStride: 5}
	// baseGeometry takes 22 additions with a table of 384 KiB, and shares the doublings of the key.
	baseGeometry = geometry{combCount: 2, toothCount: maxToothCount, toothStride: 11, columnCount: 11, columnStride: 1}

	cachedSchedule   = buildSchedule(cachedGeometry)
	uncachedSchedule = buildSchedule(uncachedGeometry)
)

// Sizes that follow from the geometries.
const (
	maxToothCount      = 12
	cachedEntryCount   = 48
	uncachedEntryCount = 16
	baseEntryCount     = 4096
	keyScalarBits      = 255
	baseScalarBits     = 264
	stepCount          = 51 + 22
)

type keyTable [cachedEntryCount]simd.Entry

// The indexes of the two products in sB - kA.
const (
	baseTerm = iota
	keyTerm
	termCount
)

// schedule computes sB - kA, starting from the identity. Step i adds the entry that digits[i] selects, then doubles
// the sum doublingCounts[i] times.
type schedule struct {
	digits         [stepCount]simd.Digit
	doublingCounts [stepCount]int
}

func buildSchedule(keyGeometry geometry) *schedule {
	steps, count := new(schedule), 0
	for bit := keyScalarBits; bit >= 0; bit-- {
		if count > 0 {
			steps.doublingCounts[count-1]++
		}
		for termIndex, g := range [termCount]geometry{baseTerm: baseGeometry, keyTerm: keyGeometry} {
			if bit%g.columnStride != 0 || bit/g.columnStride >= g.columnCount {
				continue
			}
			for comb := range g.combCount {
				steps.digits[count] = simd.Digit{
					TermIndex:  termIndex,
					FirstBit:   bit + comb*g.toothCount*g.toothStride,
					BitStride:  g.toothStride,
					BitCount:   g.toothCount,
					FirstEntry: comb << (g.toothCount - 1),
				}
				count++
			}
		}
	}
	return steps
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
