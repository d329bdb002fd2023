# Deterministic simulation

## Problem

The recovery protocol fails only in rare interleavings: an owner acknowledges, loses its disk and recovers, all while one
message is in flight. Real processes reach such states seldom and cannot repeat them. An abstract model reaches them, but
says nothing about the code: three of the four bugs below are in pruning and copying, which such a model leaves out.

## Design

`internal/simulation` runs the production `verifier.Verifier` of 1 to 3 groups on one goroutine. Groups have 3 or 5 owners, and
in one schedule of 16 they have 1, 2, 4 or 7. Every message is encoded and decoded. A schedule has 0.05 to 4 s of requests under
faults. Then the faults stop, and the mesh must settle and decide every certificate again. About 5% of the schedules end by rolling
back W or more disks of one group and restoring it.

- **A mix per schedule.** Each schedule draws 2 to 6 of the 11 kinds of fault. Some faults are aimed at the sender or receiver of one
  kind of message. Some filters stop only anti-entropy or gossip, which would otherwise repair the damage before a check sees it.
- **Invariants on state, besides checks on answers.** An accepted mark, a stored fact and a chosen log entry must never be absent
  from a majority of active owners. In the first mutant run, 12 of 20 mutants were caught by these three alone.
- **Directed scenarios, besides random schedules.** I expected biased random faults to find every mutant. They found 13 of 20 in
  2,000 schedules each, four of them at most 3 times. So each rule also has a script that holds and releases single messages, and the
  mutant run depends on no seed. The scripts passed on 297 further seeds.
- **Overlays for mutants and for speed.** `runner` applies source substitutions with `go test -overlay`. Build tags or hooks would have
  left a way to switch a safety rule off in the product. The same overlay memoizes `signature.Verify`, which took 41% of the
  17 ms of CPU per schedule. The quick set in `go test` runs without it. A unit test fails when a substitution no longer matches.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| In an even group, two recoveries from N - W + 1 peers can use disjoint peers. A superseded copy that still runs then hides its own fence. With 4 owners an acceptance was lost, with one stale disk at a time. | 2 of the first 20,000 schedules, as a superseded copy that never exited | Recover from a majority. Nothing changes for odd groups. |
| An owner pruned its store as soon as it had the entry. If no peer had the entry yet and corruption erased it, the owner recovered with a store that dropped the range's records, and a second digest was accepted. | Reading, then a script. 20,000 schedules missed it. | Prune after the barrier. |
| A copy skipped records whose epoch it did not know, but advanced its cursor. A salvaged peer can hold such records. A later recovery then missed an acceptance. | Reading, then a script. 20,000 schedules missed it. | Copy them too. |
| If a key was pruned during a refusal, the coordinator waited for owners to store conflicts that they would never store, and merged in a tight loop. With one replica the loop never ended. | 2 of the first 100,000 schedules | A sealed key's refusal needs no conflicts. |

The last one grew the simulator to 70 GB, because its bound on events cannot see a loop inside one event. It now bounds that too.

## Mutants

`go run ./internal/simulation/runner -mutants` requires a safety violation from each. Every mutant also fails at least one script.

| Mutant | Failing schedules of 2,000 |
|---|---|
| Barrier and Paxos answered during recovery | 1,238 |
| Acknowledgement before fsync | 1,033 |
| No recovery | 670 |
| Serving before a restore's seals | 103 |
| No witnesses | 89 |
| No barrier | 39 |
| Recovery from a majority that includes the node itself | 23 |
| No discard rule | 16 |
| Cursors that survive corruption | 10 |
| Fencing at the reservation | 3 |
| Ballots without an incarnation | 2 |
| Acceptor states joined by highest promise | 1 |
| A copy that ignores relocated records | 1 |
| Copying from a superseded peer that still runs | 0 |
| A copied vote acknowledged below the promise | 0 |
| No check that a peer's incarnation is unchanged since the reservation | 0 |
| A refusal on conflicts that a minority holds | 0 |
| Cursors that survive a peer's rollback | 0 |
| Recovery from half of an even group | 0 |
| Pruning before the barrier | 0 |
| A copy that skips records of unknown epochs | added later |

The first is caught by the rule that a node sends no vote before it has recovered, not by a fork. The zeros are the limit of
the long run: a bug that needs five or six ordered steps can survive it.

## The long run

Seeds 1 to 1,000,000 at commit f494d1d, which has all four fixes: no violation in 2.27 billion events. A schedule took 6.6 ms of
CPU; the run took 16 minutes on at most 12 cores of a machine that was busy with other work. Some of the 26 coverage marks:

| Situation | Schedules |
|---|---|
| A group had W - 1 stale disks | 615,998 |
| A node crashed during recovery | 566,249 |
| Conflicting certificates were open at once | 446,020 |
| A group with a stale disk accepted | 233,248 |
| Recovery copied an undecided Paxos value | 229,105 |
| Two copies of a node were active | 204,943 |
| A superseded incarnation's acknowledgement arrived | 106,425 |
| The registry group was restored from a backup | 23,446 |
| An answer preceded the storing of its evidence (the rarest) | 18,896 |

## A false alarm after the speed work

One of 300,000 schedules at 5621782 (seed 5193660) reported no progress. A read error from before the end of the faults reached the event loop
1 ms after it, and the simulator restarted that process. The simulated client had a request open there and waited for it forever, where a real
one gets a hold, because a real node keeps its failed verifier until the open requests have timed out. It now asks again. A running process that drops a request still fails the schedule.
At d91bd3c, 1,000,000 schedules from seed 5000000 then passed, with 2.4 billion events.

## Not simulated

The real store, the transport, forwarding and the client, which have their own tests; the authority's journal replay and a rollback of
the whole mesh; and overload, so the bounds on queues are tested only as units.

## A read error that outlived the faults

Once merges could load records on a worker, seed 1679 failed its progress check. A read had failed before the faults stopped, and the node learned of it
after the mesh was declared settled. The node restarted correctly, but the harness sent it an update only once. The mesh is now unsettled while such a
result is outstanding. Two model reviews, independent of the change, found it as strict as before.

At 70119e1, 600,000 schedules from seed 5,000,000 and chaos seeds 1 to 50 passed.
