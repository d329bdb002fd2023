package batch

import "github.com/wilhaven/qcmesh/internal/signature/simd"

// geometry is the shape of a table of multiples of a point P (Hamburg, "Fast and compact elliptic-curve
// cryptography": signed multi-comb).
//
// Tooth t of comb c is 2^((c*toothCount + t) * columnCount) P. Each comb has an entry for every sum of its teeth in
// which the last tooth is positive, and tooth t is positive if bit t of the entry's index is set, else negative.
// A scalar multiplication adds one entry per comb in each of columnCount columns, one doubling apart.
type geometry struct {
	combCount, toothCount, columnCount int
}

// journal/decisions/signature-verification.md and compact-key-tables.md compare these shapes with others.
var (
	// keyGeometry takes 51 additions and 50 doublings with a table of 1.5 KiB. To build and use one costs no more than a method without a table.
	keyGeometry = geometry{combCount: 1, toothCount: 5, columnCount: 51}

	// baseGeometry takes 22 additions with a table of 192 KiB, and shares the doublings of the key.
	baseGeometry = geometry{combCount: 1, toothCount: maxToothCount, columnCount: 22}

	steps = buildSchedule()
)

// Sizes that follow from the geometries.
const (
	keyEntryCount  = 16
	keyScalarBits  = 255
	maxToothCount  = 12
	baseEntryCount = 2048
	baseScalarBits = 264
	stepCount      = 51 + 22
)

type keyTable [keyEntryCount]simd.Entry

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

func buildSchedule() *schedule {
	result, count := new(schedule), 0
	for bit := keyScalarBits; bit >= 0; bit-- {
		if count > 0 {
			result.doublingCounts[count-1]++
		}
		for termIndex, g := range [termCount]geometry{baseTerm: baseGeometry, keyTerm: keyGeometry} {
			if bit >= g.columnCount {
				continue
			}
			for comb := range g.combCount {
				result.digits[count] = simd.Digit{
					TermIndex:  termIndex,
					FirstBit:   bit + comb*g.toothCount*g.columnCount,
					BitStride:  g.columnCount,
					BitCount:   g.toothCount,
					FirstEntry: comb << (g.toothCount - 1),
				}
				count++
			}
		}
	}
	return result
}

// groupElement is a pointer to the point type of an engine.
type groupElement[Point any] interface {
	*Point
	Add(a, b *Point) *Point
	Subtract(a, b *Point) *Point
	Double(a *Point) *Point
}

// computeEntries sets entries to the table of geometry g for the point tooth, which it overwrites.
func computeEntries[Point any, P groupElement[Point]](entries []Point, g geometry, tooth P, doubledTeeth []Point, doubleRepeatedly func(p P, count int)) {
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
				doubleRepeatedly(tooth, g.columnCount-1)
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
