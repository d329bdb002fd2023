# Relating a committee without a traversal

## Problem

Each committee epoch was resolved by its own traversal of its members' ancestors, on the event loop. With 200,000 signers in 11 wide
families that took about 20 ms. After a start, or after one late parent at a root, 2,000 committees needed it at once.
The aims: at most 5 ms for a first use, and an unrelated p99 within twice its normal value after a late parent.

All figures are from a shared 32-core AMD EPYC machine at a load average of 60 to 190. Repeated runs differed by a factor of two.

## Options

| Option | Result |
|---|---|
| Run the traversal on another goroutine | Not built. It still costs 2,000 × 20 ms after each late parent, the graph would need a copy or a lock, and every caller of `Resolve` would need a waiting state. |
| A bit set of all roots per node | Not built. It is exact for any shape, but with a private root per node it takes about 450 MB (estimate). |
| The eight lowest origins per node | Built. It is exact for members with fewer than eight, and finds a shared one when the sets overlap heavily. |
| Connected components, by union-find | Built. It proves that members of separate families are unrelated, however many roots they have. |
| Components that leave out childless nodes | Built. One signer with a parent in each family took first use from 17 ms (plain components) to 21 µs. |

An *origin* is a node without a lower-numbered parent. Unlike "root", that covers cycles without computing strongly connected
components. An origin may stay one when it gets a late parent, so the sets only ever take lower elements, and a late parent
visits only the nodes whose sets change. The index takes 36 bytes per node, and replaced the sketch that `registry apply` built for its warnings.

My first version propagated each edge at once. Its test, which adds edges children first, took 24 s: a set can change once per edge.
`AddEdges` now propagates a whole update's origins in ascending order, so a set changes at most eight times.

## Which ancestor is named

The index knows the oldest shared ancestor, but an operator needs the nearest: the snapshot, not the vendor. So related members still get
the old traversal, limited to the 4,096 nearest edges. Below that limit the name is the same as before. A pair that does not meet within it gets
its lowest-numbered shared ancestor. Both rules depend only on the members' ancestors, not on the components or on which nodes are origins,
so a node that loaded a snapshot names the same one. `qcmesh lineage` still traverses everything.

## Results

`go test -run '^$' -bench WideFamilies -benchtime 50x -cpu 1 -count 3 ./internal/model/lineage`, 200,000 nodes in 30 levels, load average 78:

| Shape | Full traversal | First use | Late parent of one root |
|---|--:|--:|--:|
| 11 families, one root each, connected by two nodes | 35 to 37 ms | 3.0 to 4.3 µs | 4.8 ms |
| 11 families, 606 roots each, connected by one childless node | 39 to 40 ms | 20 to 22 µs | 1.3 to 1.4 ms |
| One family with 6,666 roots | 54 to 81 ms | 0.25 to 0.27 ms | 9 to 11 ms |
| 11 families, 606 roots each, connected by a node that has a child | 30 to 36 ms | **37 to 38 ms** | 0.9 to 1.0 ms |

Five nodes with default settings, the first shape without its connection, 1,000 certificates a second over 2,000 committees and 500 for an unrelated one.
The figures are the unrelated committee's p99:

| | First use | All resolved | Late parent | Load average |
|---|--:|--:|--:|--:|
| Traversal | 82 s | 53 ms | The run timed out | 103 |
| Index, 30 levels | 41 ms | 37 ms | 41 ms | 92 |
| Index, 30 levels | 27 ms | 18 ms | 20 ms | 175 |
| Index, 300 levels | 40 ms | 38 ms | 42 ms | 92 |

## Cost of the whole registry

Measured on a shared, busy AMD EPYC machine, on one core unless stated, with
`go test -run '^$' -bench . -cpu 1 ./internal/model/lineage ./internal/model/registry ./internal/operations/registryfile`.
The lineage has 30 levels with two parents per node, and there is one 11-member committee per ten signers.

| | 20,000 signers | 200,000 signers |
|---|---|---|
| First use of a committee of separate families (660 ancestors) | 4 µs | 5 µs |
| First use of a committee when all signers are related (9,900 and 86,000 ancestors) | 0.3 ms | 0.3 ms |
| Weight after that, 11 members: unrelated; seven clones; a ring | 4 ns; 15 ns; 112 ns | |
| A new parent above every signer | 5 ms | 42 ms |
| Replay of the whole log | 45 to 77 ms | 0.9 s |
| Memory per verifier | 5.6 MiB | 55 MiB |
| Parsing and validating the file, 8 cores | | 3.6 to 3.9 s |

## What is not bounded

The last shape of the benchmark. Members that are connected, have eight or more origins each and share none of the lowest eight are still traversed, on the event loop.
Deciding whether two sets are disjoint has no small exact summary, so the remedy would be a traversal in time slices, with requests that wait for it.

## The remaining traversal

The last shape still took 37 ms per committee on the event loop. A traversal of over 4,096 edges now runs on another goroutine, one at a time, while that epoch's requests, merges and copies wait.
Time slices on the loop were the alternative, but need a resumable form of three loops, and their own scratch arrays. Edges never change, so the goroutine shares them, and rebuilds the nodes' lists in one pass.
That pass makes its cost linear in the whole graph. Latencies were not measured again. `TestLongTraversalDelaysOnlyItsOwnCommittee` holds the traversal, and requires another committee's verdict.
