// Package operations groups the logic of the operator's commands: creating a mesh directory,
// issuing identities, running nodes, and changing the registry and the topology. No verifier
// imports it.
//
// These packages may import each other, the public packages and the layers up to rpc. Of node
// they may import only config, and of protocol only wire, host for a store's identity, and precheck for unverified marks.
package operations
