# TLS key type

## Problem

At full size, 2,000 clients each connect to 120 groups: 240,000 mutual TLS handshakes after a whole-mesh restart. The key
type should make them cheap, but curl, Node.js and stock gRPC clients in any language must accept it.

## Options

CPU time of both ends of one loopback connection, TCP setup included, with the CA and both leaves of the same type.
Range of three runs of `go test ./internal/identity -run NONE -bench Handshake -benchtime 500x -count 3 -cpu 1`, on a
32-core machine that was busy with other work (load average 32).

| Key type | X25519MLKEM768 (Go's default) | X25519 |
|---|---|---|
| Ed25519 | 1,276 to 1,296 µs | 940 to 1,092 µs |
| **ECDSA P-256** | 1,439 to 1,495 µs | 1,080 to 1,093 µs |
| RSA-2048 | 4,508 to 4,876 µs | 3,684 to 4,335 µs |

## Decision

P-256. Ed25519 would save about 13%, but users report that it fails in gRPC for Python
([grpc/grpc#24252](https://github.com/grpc/grpc/issues/24252)) and for Java
([grpc/grpc-java#7774](https://github.com/grpc/grpc-java/issues/7774)). Those reports are from 2020 and 2021, and neither
client was run here. RSA costs three times as much. With P-256, 240,000 handshakes take about 350 CPU-seconds, spread over
2,000 clients and 600 verifiers.

P-256 worked against a running mesh from curl, Node.js 20, Python's `ssl` with strict X.509 checks, and Bun 1.5, which
uses BoringSSL.

A wrong guess: Bun was expected to reproduce the Ed25519 failure, but it connected to a build with Ed25519 certificates.
So the failure depends on how a client configures BoringSSL, or on its version.

The post-quantum key exchange costs about 0.4 ms, twice the gap between the two curves. It stays on, because connections
are long-lived. Session tickets are off: connections are mostly lost when a node restarts, which also loses its ticket keys.
