//go:build !amd64

package batch

func newFastestEngine(fallback VerifyFunc) engine { return newSerialEngine(fallback) }
