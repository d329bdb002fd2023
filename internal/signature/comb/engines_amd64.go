package comb

import (
	"github.com/wilhaven/qcmesh/internal/signature/ifma"
	"github.com/wilhaven/qcmesh/internal/signature/mulx"
)

func listAssemblyEngines(fallback VerifyFunc) (kinds []engineKind) {
	if ifma.IsSupported() {
		kinds = append(kinds, engineKind{"ifma", func() engine { return new(vectorEngine) }})
	}
	if mulx.IsSupported() {
		kinds = append(kinds, engineKind{"mulx", func() engine { return newSerialEngine(computeSumMULX, fallback) }})
	}
	return kinds
}

// computeSumMULX is the sumFunc for CPUs that package mulx supports.
func computeSumMULX(p *extendedPoint, addends *[stepCount]addend) {
	total := mulx.Point{Y: [32]byte{1}, Z: [32]byte{1}}
	for i := range addends {
		for range cachedSchedule[i].doublingCount {
			total.Double()
		}
		sum, difference := addends[i].getFactors()
		total.AddAffine(sum, difference, &addends[i].entry.Product, addends[i].negative)
	}
	total.Reduce()
	decodeElement(&p.x, &total.X)
	decodeElement(&p.y, &total.Y)
	decodeElement(&p.z, &total.Z)
	decodeElement(&p.t, &total.T)
}
