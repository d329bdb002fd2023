# Lineage and the registry state

Every verifier holds the whole registry, replays it at start and changes it on its event loop. The aims, at 20,000 signers in
30 levels: resolve a committee in 1 ms, weigh a certificate in 1 µs, hold the state in a few MiB, and replay it in 20 ms.
The last was missed. All figures come from an AMD EPYC machine that was busy with other work (load average 7 to 18); repeated
runs of one binary often differed by half, and once by a factor of three.

The benchmarks use two shapes. *Families* are separate ladders of diamonds, two nodes wide. *Entangled* draws one parent of each
node from the whole level above, so that a committee has 9,900 of the 12,000 inner nodes as ancestors.

## Resolving a committee

One pass in topological order pushes a bitmask of members to each ancestor. A node is queued again when its mask grows, which
handles cycles without computing strongly connected components.

| Source of the order (3 alternating runs) | Families | Entangled | Entangled, 200,000 signers |
|---|---|---|---|
| Reversed depth-first postorder (chosen) | 26 to 27 µs | 0.57 to 0.69 ms | 10 to 31 ms |
| Kahn's algorithm, two breadth-first passes | 29 to 49 µs | 0.81 to 1.16 ms | 18 to 27 ms |

I guessed that breadth-first passes would overlap their cache misses and win on the large graph. They did not. The work is
linear, but 8.7 times the ancestors take about 20 times as long; cache misses are the likely cause, which I did not measure.

## Weight

Weight is a maximum independent set. Members without a relative are masked off first (4 ns for a normal committee). A member whose
relatives form a clique is selected without branching, which settles every single-parent lineage (15 ns with seven clones). The rest
branches on the highest degree. At 32 members: a ring 0.3 µs, a random graph 4 µs, regular graphs 6 to 12 µs, five disjoint octahedra
45 µs. Splitting into components would help only the last, so it was left out.

## Threshold warnings

Planning a file first resolved each committee with its own traversal. That looked cheap, and took **321 s** for 20,000 committees on
the entangled graph of 200,000 signers. Now one linear pass stores up to eight roots per node. This sketch is exact for members with
fewer roots, and otherwise gives an upper bound on the weight, which suffices when it is below the threshold. The same plan takes
2.6 s on 8 cores, key validation included. Only the first 16 warnings and the undecided committees still traverse. So a file remains
slow if thousands of healthy committees each have a member with eight or more roots and tens of thousands of ancestors.

## Memory and replay

Nodes, edges and hash indexes are integer arrays, and IDs are packed into 32 KiB chunks. The state takes 5.4 MiB, of which the
collector scans 1.6 MiB, beside 2.4 MiB of log. An update is validated in an overlay, so nothing needs undoing, at the price of
hashing each new ID twice. Each row adds one change to the row above (one core, 5 alternating runs):

| Change | Replay, median (range) | Allocated |
|---|---|---|
| First version, updates near 512 KiB | 77 ms (64 to 98) | 35.6 MB |
| Updates near 128 KiB | 91 ms (71 to 101) | 28.8 MB |
| Hash bits in the unused high bits of an index slot | 62 ms (58 to 77) | 28.8 MB |
| Reserve capacity once per update | 64 ms (52 to 78) | 24.2 MB |
| Keep the members' nodes from validation | 66 ms (59 to 77) | 24.5 MB |

Only the hash bits moved the time by about as much as the noise; the best single run of the final code was 45 ms. Smaller updates stay
because they split one stall of the event loop into four. The remaining profile is flat: signature check and decoding 28%, validation
32%, applying 33%. Reaching 20 ms would probably take a snapshot of the state, or a format that refers to nodes by number.

## Late parents

It is tempting to start a barrier only for epochs whose relations change. That is wrong when they stay the same because of an earlier
edge that is still pending: the new edge would count as stored while a coordinator may know neither. So a late parent affects every
epoch with a member below it, pending edges included, and each late edge remembers its own barrier. A seeded test completes barriers
in random order, and checks that the oldest log prefix that a coordinator may still use has every relation that the stored edges imply.

## Placement

With ties between equally loaded groups broken by group ID, 2,000 epochs on 120 groups used 15 distinct sets of groups: two busy
committees that shared one group shared all eight. With a hash of epoch and group, they use 2,000 sets, and loads still differ by at
most 1. A sealed epoch releases its load; otherwise an added group would take every new epoch until it matched the others' whole history.
