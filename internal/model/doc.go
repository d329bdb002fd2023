// Package model groups the data types and the pure rules of the mesh: the registry, lineage,
// records, verdicts, topology and quorums. They have no network, disk or clock.
//
// These packages may import each other, base, package certificate and the root of signature.
package model
