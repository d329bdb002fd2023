// Package testtools groups the simulator, the load generator, the fault injector, the history
// checker and the utilities that tests share.
//
// These packages may import any other. Outside of tests, only cmd/qcmesh and bench import them.
package testtools
