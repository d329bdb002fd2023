package batch

import "github.com/wilhaven/qcmesh/internal/signature/simd"

func init() {
	newEngine := func() engine { return new(vectorEngine) }
	if simd.IsSupported() {
		engineKinds = append(engineKinds, engineKind{"avx2", newEngine, func() { simd.UseIFMA = false }})
	}
	if simd.HasIFMA() {
		engineKinds = append(engineKinds, engineKind{"ifma", newEngine, func() { simd.UseIFMA = true }})
	}
}
