package batch

import "github.com/wilhaven/qcmesh/internal/signature/simd"

func newFastestEngine(fallback VerifyFunc) engine {
	if simd.IsSupported() {
		return new(vectorEngine)
	}
	return newSerialEngine(fallback)
}
