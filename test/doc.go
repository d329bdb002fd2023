// Package test groups the black-box tests, which run the qcmesh binary and meshes of real
// processes. They may import any package.
package test
