// Package internal groups the packages that are not public API. Imports point one way through its
// layers. From the lowest, they are signature, base, storage and model, protocol, rpc, node,
// gateway and operations, and testtools.
//
// The package comment of each layer says what belongs there and what it may import. The depguard
// rules in .golangci.yml enforce that for all files except tests.
package internal
