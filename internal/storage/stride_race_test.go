//go:build race

package storage

// caseStride selects a sample of the crash points and offsets, which differ in their bytes and
// not in their goroutines. The race detector slows each case twentyfold.
const caseStride = 13
