# Recovery, copying and witnesses

## Problem

A node that restarts from an old disk has forgotten acknowledgements that others counted. It cannot detect that alone.

## Earlier model's results

An abstract model of one group, older than this code, gave these violations per 100,000 schedules for N = 3 / N = 5.
Each is now a mutant of the simulator (simulation.md).

| Variant | Violations |
|---|---|
| No recovery | 79,374 / 66,928 |
| Recovery from a majority that includes the node | 17,069 / 7,839 |
| Barrier and Paxos answered during recovery | 2,092 / 1,385 |
| No discard rule | 1,467 / 1,217 |
| Acceptor states joined by highest promise | 1,067 / 1,219 |
| Ballots without an incarnation | 695 / 542 |
| Copy from a superseded peer | 353 / 149 |
| A copied vote acknowledged below the promise | 30 / 33 |
| No check that the peer is unchanged between reserve and fence | 0 / 5 |

Fencing without a separate reservation stopped the only live copy in about 1% of its runs. Restarting a superseded copy
automatically made two copies alternate in over half of them.

## Copying

Anti-entropy must keep cursors fresh, or a short restart would copy everything. These options were compared by estimate, not built:

| Option | Estimated cost per certificate | Verdict |
|---|---|---|
| Ship each peer's log | 20 more transfers of 700 bytes | Five times the replication traffic |
| Sequence numbers per coordinator, with coverage intervals | Almost nothing | Intervals per incarnation must survive rollbacks; replicas are never really compared |
| Ship (key, fingerprint), fetch what differs | 20 index lookups | Chosen |

The comparing side measured 3% of verifier CPU at 100,000/s, and 9% in an overloaded run, where lookups missed the in-memory
index. The fingerprint is keyed because signers choose digests, and 64 unkeyed bits collide after 2^32 tries.

A cursor is stored only when a pass reaches its target. Storing it after each batch looked equivalent, but a scan may skip a record
whose replacement lies further on, and the peer can then roll back to a point between the two.

## Witnesses

Saving a peer's report moves the local log position, which would be reported in turn, so an idle mesh would write forever. Only
writes that a node may acknowledge count as progress. A report first went to all 9 peers and witnesses; it now goes to 3 witnesses and
1 peer in rotation, which a cold start's 3 witness answers still intersect (scheduling.md has the gain).

Restore needed no special mode for Paxos or the barrier. The order lets stale owners finish an ordinary recovery, and one stored
number stops them from deciding until the log holds the seals.

## Found later

A machine that had been replaced and then booted again fenced its own replacement. A node now exits when a newer address book
moves it, and asks for that book ahead of each reservation.

The audit flipped one bit on each of three ready nodes, and the group later stopped until a restore, because damage was found only when it
was read. Verifying everything at start would make a restart grow with history, so only stores up to 256 MiB do that. A running node also
verifies one file a minute, from a random first file. Its cost was not measured alone; it was on in the five-minute run of the full mesh.
