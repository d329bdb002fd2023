# Chaos on real processes

The simulator covers the state machines. `qcmesh chaos` covers what it replaces: the driver, transport, storage and client. It must work
without root and without fault hooks in the server. All runs here had 15 nodes, 15 s of faults and 300 certificates a second unless stated,
at low priority on a machine that was overloaded with other work (load average up to 350 on 32 cores).

## Mechanisms

| Fault | Chosen | Not chosen |
|---|---|---|
| Partition | A TCP relay per ordered pair of nodes and port. Each node has its own signed address book, all of one version. | Firewall rules need root. One relay per node cannot tell the sender without terminating TLS. The price is a limit of 60 nodes. |
| Slow or failing disk | A hidden subcommand runs the server on a wrapped file system. | FUSE and device-mapper need privileges. |
| Duplicate | A second directory and ports per node. Relays send each new connection to either copy. | On the same ports the second copy only fails to bind. |

A slow disk delays the write, not the sync. SIGKILL keeps the page cache, so only a delayed write can be lost.

## The first 50 seeds: three false alarms

Seeds 10, 15 and 50 reported P2 violations. The fault log had counted a group as unavailable for as long as no single state allowed a
majority. In seed 10, a verifier could first send but not receive, and then receive but not send: its request left in the first state and
the reply arrived in the second. The other two fault logs also had overlapping one-way partitions at the reported times. The check was wrong, since
a majority need not be reachable at one instant. An outage now lasts only while the failures that have held since its start suffice, and a
new one begins at once if the current state still rules out a majority. The same 50 seeds then passed.

## Passing meant little

Four deliberately broken servers, four seeds each, counting the runs that reported a violation:

| Server | Random faults | With the three changes below |
|---|---|---|
| Decides on two replies of five | 4 | 4 |
| Acknowledges before its write is durable | 0 | 3 |
| No recovery | 0 | 2 |
| No barrier | 1 | 1 |

I had expected old and empty disks alone to expose a server without recovery. But nearly every write reaches all five owners, and the
relays delivered even stalled traffic in the end. Three changes, measured only together:

- A healing partition drops its stalled traffic half of the time.
- Two scripted faults. A majority swap isolates two owners, then isolates two of the other three and rolls back the last. A power loss slows
  all disks of a group and then kills it.
- Half of the re-checks at random verifiers carry one signature. Owners that forgot a key accept its full certificate again, but their refusal
  lacks the accepted digest. The final audit already worked this way.

A missing barrier is still found in only one run of four, so a single seed is weak evidence.

## Result

Seeds 1 to 50 passed: 1,453 faults and 1,010,864 checked requests. Chaos has found no bug in the product so far.

| Situation | Count |
|---|---|
| Faults that overlapped another in a group | 803 |
| Recoveries from a stale disk | 507 |
| Duplicates whose older copy exited within 2.5 s (the others were killed then) | 72 of 85 |
| Conflicts sent after an owner lost its disk since the first answer | 722 |
| Requests sent while their group had no majority | 53,417 |
| Requests sent to an isolated verifier | 18,534 |
| Quorums refused because of evidence from another committee | 35,041 |

One run each also passed with 1, 3 and 4 replicas, with 5 and 50 nodes, for 90 s, and under the race detector.

These runs used the second outage computation. A review then replaced it with a stricter one; see `design-review.md`.

Seeds 1 to 50 passed again at 5621782, after the speed work and with the stricter P2 computation.
