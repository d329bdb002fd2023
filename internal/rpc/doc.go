// Package rpc groups what both ends of a connection need: TLS identities, framed connections, the
// conversion of API messages, and the drivers that send calls to verifiers.
//
// Package client links these packages, so they may import only each other, base, model, package
// certificate, the root of signature and the protobuf code. Package router, the highest of them,
// also imports package receipt, and the collector and clientwire packages of protocol. Package
// prechecker imports the collector, and signature's batch verifier.
package rpc
