//go:build !race

package storage

// caseStride is the distance between the crash points and offsets that the exhaustive tests visit.
const caseStride = 1
