# Independent check

The simulator and `qcmesh check` were written together with the product, so they could share its misreadings. This is a
model-written check, by a model that wrote none of the product. It wrote the first version of [test/audit](../../test/audit/README.md)
from the specification and the docs alone, then read the request path. It never read the load generator, the chaos tool or their
checker. The same model wrote the fixes below.

## Runs

Thirteen passing runs on successive commits, the last at `abd30e1`: seeds 2 to 4, 11 to 19 and 21, with 5 to 40 nodes and 30 to 60 s of faults.
Seeds 2 and 3 predate partitions. Seed 21 used the race detector. Seeds 15 and 16 failed first, as described below, and were run
again after the fixes. All ran on four cores at low priority, on a busy machine.

| Situation | Count |
|---|---|
| `Verify` calls; acceptances | 128,489; 29,214 |
| Keys with racing conflicting quorums; with a conflicting quorum after an acceptance | 419; 124 |
| Responses while the key had no majority | 3,722 |
| Decisions with an already quarantined signer (many from the spray) | 81,561 |
| Old, empty or corrupt disks | 339 |
| Losses of the registry group; whole-mesh restarts | 29; 28 |
| Record reads | 53,960 |

No run had a wrong acceptance, a wrong refusal or a lost record. A certificate cost 9.2 peer messages on 5 nodes, 8.9 to 12.1 on 15
and 11.5 on 40, including forwarding and background traffic.

The slowest response of a run took 1.8 to 3.7 s, against a promised 2 s. The driver shares its saturated cores with the nodes, so
these runs cannot say whose delay that is. At 50 requests a second without a majority, the slowest of 300 took 1.76 s.

## Does the check detect anything?

Every passing run also doctors its own record, now in 26 ways, and the matching check must object to each. That tests the checker
but not the workload, so three deliberately broken builds ran too:

| Build | Result |
|---|---|
| Two replies make a majority | 73 violations, P2 among them |
| Recovery copies no record | 597 violations, P5 among them |
| No barrier | **Passed** under kills and pauses: on loopback, gossip beats the client's next request. With a proxy that isolates a whole group: 15 violations of P3 and P8. |

Seed 16 first reported 16 violations of P2. That was the audit's bug: ending one partition also ended a concurrent one, and all 16
responses came after that moment. Partitions now overlap; the check is unchanged.

## Defects

Each fix has a regression test.

| Found by | Defect | Fix |
|---|---|---|
| Seed 15 | A node with a flipped index bit recovered and became ready. It met the damage 4 s later, just as two peers lost their disks. Three stale disks stopped the group until a `restore`. | A start verifies a whole store with up to 256 MiB of log. |
| Seed 15, second run | Requests open at SIGTERM got the undocumented code `canceled`. | They end with the connection. |
| Reading | Certificates for unregistered epochs skipped admission and filled the queue that registry updates use. Three streams from one client made 28 of 40 `ListEvidence` calls fail. | They may use half of it. |
| Reading | A node without the registry group answered `UNKNOWN_COMMITTEE` for a registered epoch. | `NO_MAJORITY`, on which clients fail over. |
| Reading | A lookup of an unknown epoch was never answered if a failed disk was reopened meanwhile. | It fails at once. |

Rounds 0, 2^32, 2^63, 2^64 - 2 and 2^64 - 1 survived a restart with empty disks, and a prune up to the last round but one was exact.

## Left open

- **There is no scrubbing**, so the first fix is partial. Damage in a larger store, or during a run, stays hidden until it is read,
  and the audit's small stores no longer reach that case. Before the fix, with 100 MiB stores, one flipped bit on each of three
  nodes forced a `restore`, although every record had four good copies. A throttled background scrub would shorten the exposure;
  rebuilding a damaged index without marking the disk stale would remove part of it.
- A start that salvages its store logs nothing about it.
- From reading only: a verifier applies no admission to requests that it forwards. Only their 1.7 s deadline bounds that backlog,
  which all its clients share.

## Second check, at `d91bd3c`

This is also a model-written check, by a model that wrote neither the product nor the audit. The audit's list has a check for each of P1 to P8,
for the README's four promises and for both refusal rules. It does not judge the 2 s limit on a hold, the speed of lineage resolution,
P7's bound of two stored statements per member, or duplicated nodes and full disks. One mesh size cannot show that P6 is independent of size.

`node test/audit/audit.mjs --seed S --duration 60` ran once per seed, all six at once on 12 cores that also ran other work.

| Seed | Events | Acceptances | Violations | Doctored records caught | Slowest response, ms |
|--:|--:|--:|--:|--:|--:|
| 101 | 15,337 | 2,357 | 0 | 26 of 26 | 2,198 |
| 102 | 15,765 | 2,051 | 0 | 26 of 26 | 2,384 |
| 103 | 16,313 | 2,203 | 0 | 26 of 26 | 2,219 |
| 104 | 15,139 | 1,856 | 0 | 26 of 26 | 2,319 |
| 105 | 15,662 | 2,398 | 0 | 26 of 26 | 2,419 |
| 106 | 16,008 | 1,810 | 0 | 26 of 26 | 2,136 |

Every slowest response is again above 2 s. The cause was not isolated.

### The simulator change in `5ca49a1`

The test was wrong. In seed 5193660 the simulator stopped the failed process after 41 ms and then expected an answer from it. With the old client
and the real driver's delay of 1.6 s, the same request is held after 1.5 s and accepted on its retry.

The new client is as strict. Two throwaway mutants made a running coordinator drop requests: about 1 in 101 on arrival, and about 1 in 257 at the
response. Each failed 32 of 400 schedules, with the same seeds under the old and the new client. Without a mutant, none failed.

The stated reason is inexact: after a disk error the real driver replaces the verifier inside the process, and no connection closes.
The simulator does not run that code, which has the following defect.

### Defect: a reopened store can leave requests unanswered

`recoverFromFailure` discards the failed verifier after `reopenDelay`, assuming that its requests have timed out. But a request that waits for
its signature check times out only at a tick after it starts merging. If the event loop stalls past `reopenAt`, that tick never comes.

Five real processes reproduced it, with a throwaway build in which a signal calls `Fail`. Four nodes were paused; the fifth got 20 requests,
then 5 more, which queued, and then the failure.

| Then | Held | No answer in 35 s |
|---|--:|--:|
| Nothing | 25 | 0 |
| The failed node is paused for 1.6 s | 20 | 5 |
| The same, but the reopening also waits for `admission.openCount` to reach 0 (two runs) | 25 | 0 |

No verdict was wrong, and a retry was accepted. A client without a timeout keeps waiting. This check changed no product code.

Commit 7292b2c makes that change, with a test that fails without it. On that commit the audit passed again: seeds 201 to 204, 60 s each, no
violation in 86,566 events.

## Third check, at `70119e1`

This is a model-written check, by a model that wrote none of the product. **It found no broken safety promise.** The promises are the 18 rows
of the [audit's list](../../test/audit/README.md#promises), plus the 2 s bound on a response. It did not check the API's other limits, gRPC, power loss,
duplicated nodes, full disks, P6 at scale, P7's storage bound or P8's speed. Up to seven meshes shared eight cores.

| Seed | Run | Nodes | Events | Acceptances | Keys with racing quorums | Violations | Slowest response, ms |
|--:|---|--:|--:|--:|--:|--:|--:|
| 301 | `audit.mjs --duration 60` | 15 | 12,738 | 1,457 | 18 | 0 | 2,133 |
| 302 | The same | 15 | 13,263 | 1,784 | 15 | 0 | 2,567 |
| 303 | The same | 15 | 13,271 | 1,488 | 23 | 0 | 2,643 |
| 311 | Uncached keys | 10 | 7,271 | 2,385 | 160 | 0 | 721 |
| 312 | Registry faults | 25 | 10,522 | 869 | 44 | 0 | 2,237 |
| 314 | The same | 15 | 11,669 | 1,049 | 46 | 0 | 2,189 |

The first three each caught 26 of 26 doctored records. The others were throwaway scripts with the audit's modules and checker, on a build with
coverage counters. Their counts below are lower bounds, because a killed node writes none.

- **Registry faults.** For 45 s, registry owners were killed, paused, isolated and rolled back while up to ten conflicts arrived each second.
  89 proposals skipped phase 1, 138 ran it, and 54 adopted an accepted value. Owners handled 1,014 relay requests.
- **Uncached keys.** The mesh ran on ext4 and restarted four times. Before each batch, `posix_fadvise` evicted its files; then three digests raced
  on each old key. 2,696 merges loaded on a worker, and 190 loads were repeated because the key may have changed meanwhile.
- **Shared replies.** In those three runs, 10,900 replies carried 11,597 endorsements.

### The 2 s bound

| Run | Responses | Over 2 s | Slowest, ms |
|---|--:|--:|--:|
| Five nodes on one core, `qcmesh load --rate 15000 --retry-without-backoff`, three nodes paused repeatedly; JSON probes from other cores | 1,526 | 0 | 1,646 |
| 15 nodes without proxies; paused majorities and a killed registry group; about 35 requests a second | 971 | 0 | 1,818 |
| The same faults with the audit's workload, two runs | 3,660 | 30 | 2,336 |

The driver's own event loop stalled for up to 171 ms in the second row, and for 719 ms in the one measured run of the third. That exceeds the
overrun, so the driver is the probable cause. No server-side time was recorded to prove it.

In the first row, 9 probes got `OVERLOADED` and 326 `NO_MAJORITY`. The load generator found no violation in its 197,430 requests, of which 91,605
were undecided at its 20 s timeout.

### False alarms

- Seed 312 first reported 10 violations. Two paused nodes died of SIGHUP when the shell that started the script exited. The script then aborted before
  its final phase, so evidence was never collected. The table shows the repeat.
- In the overload run the audit rejected 30 proofs, because the conflicts were not in its record. All 30 are from the load generator's committees,
  and their signatures verify.

### Review of `64dd25e..70119e1`

Neither commit has a correctness defect. No use of the old ALPN name remains.

`enableBatchScheduling` agrees with sched_setattr(2): the policy is set for each thread, the flags and priority are 0, and reading the attributes
first preserves the nice value. Ten nodes on one CPU at nice 3, started four times, had `SCHED_BATCH` and nice 3 on all 240 threads. On two CPUs,
all 62 threads kept the default policy. Two minor points come from reading:

- A thread that starts after the listing, from a thread not yet changed, keeps the default policy. That costs only speed.
- The density uses `runtime.NumCPU`, the process's own affinity, but counts every node of the host. Eight nodes, each pinned to its own core,
  would therefore count as oversubscribed, and no setting disables that.

## Fourth check, at `1f4e5c1` and `104c69b`

This is a model-written check, by a model that wrote only the fixes below. **It found no broken safety promise, but some responses took
more than 2 s.** It has the third check's promises and omissions, except that `qcmesh chaos` adds duplicated nodes and full disks.
Up to 12 meshes shared 32 cores. Data was on ext4 unless a row says otherwise. No run had a violation.

| Run at `1f4e5c1` | Seeds | Events or requests | Slowest response, ms |
|---|---|--:|--:|
| `audit.mjs --duration 60` | 441 to 444 | 62,770 | 2,016 |
| The same on tmpfs | 445 | 23,067 | 1,735 |
| The same with io_uring denied by seccomp | 446 | 19,762 | 2,028 |
| Ten nodes on one CPU; the audit's workload; eight majorities paused or killed | 461 | 19,407 | 2,210 |
| The same with 20 nodes on two CPUs | 462 | 17,870 | 1,968 |
| Ten nodes on one CPU, at 40 actions a second instead of 200 | 463 | 6,043 | 1,753 |
| `qcmesh chaos --duration 15s` | 1 to 50 | 1,010,864 | |
| `qcmesh load --rate 5000 --duration 35s --audit` on five nodes, with SIGKILL and immediate restarts | 451 to 454 | 2,153,964 | |

The last row had 234 kills, with 22 restarts of the whole mesh. Its runs used ext4, tmpfs, three nodes without io_uring, and three without
`io_uring_enter`. A node that starts before its killed predecessor has exited fails with "address already in use", so the script starts it again.

At `104c69b`, which changes only routing, the audit (seeds 471 to 474, 64,732 events, slowest response 2,066 ms), the 50 chaos seeds
and one ext4 run with 73 kills passed again.

### The 2 s bound

Seven of the 22 audits of this round exceeded it, by at most 148 ms. Only seed 427's record was examined: resumed nodes completed 118 TLS
handshakes at once, and calls waited up to 406 ms for the client's thread. So `slowestResponseMs` still includes delay of the driver.

Ten nodes on one CPU exceeded it in two of three runs at 200 actions a second: 20 of 31,963 responses, by at most 231 ms.
Seed 461 sampled that CPU, which had no idle time in the 500 ms before either of its two late responses.

### Review of `1161316..0e8326f`

A copy keeps every postponed summary in log order, and stores its cursor only when none remains. A new mutant that drops them fails 11 of 3,000
schedules. `earliestDeadline` can only be too early, which costs batching. From reading only: comparisons and replies to peers share the
copy slots, so on a slow disk they can delay a peer's copy past its timeout. That copy then resumes.

| Finding | Change |
|---|---|
| Under a filter that permits `io_uring_setup` but denies `io_uring_enter`, a node never became ready. | `23d94b7` falls back to buffered writes. |
| The lookup of an unknown epoch ignored the wait for a call slot, so a hold could take 2 s and one tick. | `1f4e5c1` counts the wait. |
| `148fd6f` was not as strict as before: chaos always wrote a direct batch whose sync failed, which would hide a false acknowledgement. | `81a70b4` loses half of them. |
| The simulated `HasStoredRecently` weakened no check, but matched old and superseded versions, unlike the real one. | `85f5201` follows the real one. |
| `aff990e` changes no check or timeout. `slowestWithDriverDelayMs` is the former figure, over more calls. | None. |

The first three changes each have a test that fails without them.

## Fifth check, at `297461c`

This is a model-written check, by a model that wrote only that commit's tests. **It found no broken promise.** It has the fourth check's
promises and omissions. Up to ten meshes shared 28 cores. Data was on ext4, except for seed 504 on tmpfs.

| Run | Seeds | Result |
|---|---|---|
| `audit.mjs --duration 60` | 501 to 504 | No violation in 52,987 events; slowest response 1,857 ms; 26 of 26 doctored records caught in each |
| `qcmesh chaos --duration 15s` | 1 to 50 | No violation in 1,010,864 requests |
| `runner -schedules 50000` | From 55000001 | No violation |
| `runner -mutants` | From 1 | 34 of 34 detected |
| Five nodes, each disk emptied twice under load | | All 393,635 accepted keys kept their seven signatures, and refused a second digest while listing the first |

The last row was a throwaway program. Each refill copied at least 300,000 records. During nine of the ten, a peer was killed, restarted or
paused, or two peers or the node itself were paused beyond the copy's timeout. A snapshot of the disk, taken when the node reported ready,
had every earlier acceptance. That comparison caught a build that skips one key. It did not catch one that resumes after its open fetches;
only the simulator covers that.

A node reports ready before its last copied records are durable, although its acknowledgements wait for them. With faster polling, 32 of 147
further snapshots lacked records. All 32 were still marked as recovering, and the 109 without that mark lacked none.
That run ended at its time limit, before it read the keys back.

### Review of `ad04bf5..577928e`

It found no correctness defect. No handler retains the bytes of a `FetchReply`, and a miss by `HasStored` costs at most a fetch.
`TestPruneRemovesSegmentsBeforeItCopiesTheIndex` passed 14,400 runs, 48 at a time. The mutant with a new source pattern fails the same six
scenarios as before, and 17 of 3,000 schedules instead of 13.

The simulator opened two fetches at once, but detected none of three mutants that ignore one of them when a copy ends or resumes.
`297461c` adds those mutants and two scenarios that detect them, with lost, reordered and duplicated replies.

From reading only: the pacer cannot distinguish a long round trip from low bandwidth. Above 500 ms, a copy stays at 64 records per fetch
and 1,024 summaries per scan.

## Sixth check, at `93cd749`

This is a model-written check of one fault-test change. **It found no broken promise.** On a busy machine,
`TestFailingDiskAcknowledgesNothingAndRecoversWithoutARestart` once got an accept while node 2's syncs failed and nodes 3 and 4 had been
sent SIGSTOP. `93cd749` waits until they have stopped. A throwaway build of the test read their thread states and data files (tmpfs) after the answer.

| Condition | Failed subtests at `ab86431` | At `93cd749` |
|---|---|---|
| Twelve copies of the test on two CPUs | 1 of 288 | 0 of 288 |
| Main threads of nodes 3 and 4 at nice 19 on a saturated CPU | 41 of 48 | 0 of 48 |

In all 42 failures, node 3 or 4 had stored the certificate, which was submitted after the signal. In 40, that node still had a thread that
had not stopped. Neither node stored it in any passing run. The original failure left no data files, so its cause is inferred from these.

The test remains strict. Three mutants each failed 10 of 10 runs at the same assertion: one ignores the sync error, one replies before the
sync, and one reports a failed batch as durable. Reading the sync failure path found no way to acknowledge such a batch.

`Process.Pause` returned in 500 rounds each on stopped, just resumed, exiting and reaped processes, and `Wait` kept the exit status.
It now also skips `waitid` for a reaped process, whose PID another child could have; that hang was not reproduced.

`qcmesh chaos --duration 15s` found no violation with seeds 1 to 12. `audit.mjs --seed 601 --duration 60` found none in 15,335 events,
and caught 26 of 26 doctored records.

## Seventh check, at `0d128ed`

This is a model-written check, by a model that wrote only the fixes below. It extended the audit from JSON at verifiers to the gateway and both
modes of the Go client, and added receipts and seven operator mistakes. **No run accepted two digests, counted a quarantined signer or lost an
acceptance.** It found one broken promise of the API, which is fixed. The promises are the 21 rows of the
[audit's list](../../test/audit/README.md#promises), which also names what is left out, P9 included. Up to three meshes shared six cores of a busy machine.

| Commit | Seeds | Nodes | Seconds of faults | `Verify` calls | Violations |
|---|---|--:|--:|--:|--:|
| `4a10c05` | 701 to 703 | 15 | 90 | 21,868 | 0 |
| `b0e6d5c` | 751, 752, 753 | 15, 5, 25 | 120, 40, 30 | 28,429 | 0 |
| `72c8687` | 761, 762 | 15 | 90 | 13,781 | 0 |
| `0d128ed` | 771 to 773 | 15 | 90 | 21,128 | 0 |

The slowest responses of the last three runs took 1,991 to 2,046 ms; the audit does not judge the 2 s bound.
Each path had about a quarter of the calls, and each run caught 31 of 31 doctored records. Nine short runs on two cores each, with the options of
`go test`, passed too (seeds 711 to 713, 721 to 723 and 731 to 733). Two throwaway mutants tested the new parts:

| Mutant | Seed | Violations |
|---|--:|---|
| The Go client decides on two votes | 741 | 52, of P2 and receipt |
| A start ignores the anchor | 742 | 32, of P1, P2, P3, detection and input |

### Defects

| Finding | Cause | Fix |
|---|---|---|
| During `restore --all`, `GetRecord` gave `not_found` and `Verify` gave `UNKNOWN_COMMITTEE` for epochs that had acceptances. All of seeds 1 to 5 showed it. | After the restore order the registry group answers majority reads, but the journal is not replayed yet. Only `ListEvidence` checked for that. | The lookup of an epoch makes the same check. |
| A signer that appeared twice got `QUARANTINED` twice. The audit never hit this; a unit test reproduces it. | An owner that knows of evidence checks none of the signer's signatures, and reports the first. Another reports the first valid one. The client joined votes by position. | It joins them by public key. |

### Reports that were not defects

- **A key's owners changed.** A restore registers a lost epoch again, sealed, and places it by the current load. api.md said that placements never
  change, and now names this exception. No second digest can follow, because the epoch is sealed and has `historyIncomplete` on all its groups.
- **`historyIncomplete` on a group that was not restored.** A `registry apply` overlapped the restore, which found its update in the journal but
  not in the log. The restore cannot tell that from a lost update, so it sealed the epochs and printed them.
- **A refused conflict with `QUORUM_LOST`.** A test failed once that way, and direct votes were the suspect. That guess was wrong: any owner that gets the
  second digest before the first marks it. A refusal must list that mark, because the owners that have not answered might have endorsed it too.
  The table counts such refusals, each sent after the first digest's acceptance had returned.

  | Five nodes | `bbf142f` | With direct votes |
  |---|--:|--:|
  | Healthy, through the Go client | 0 of 500 | 0 of 500 |
  | The second digest goes over JSON to an owner that was paused during the first | 96 of 100 | 0 of 100 |

  The released api.md allows a digest "whose request raced", so only the tests assumed too much. They now admit exactly two outcomes: the first digest
  with `BELOW_THRESHOLD`, or both with `QUORUM_LOST`. The original failure did not recur in 25 runs of three equivocation tests on two cores, so its cause is inferred.

### The upgrade from `bbf142f`

A throwaway script ran the audit's workload and checker on 15 released nodes, with a relay built from the released client that was never restarted.
It stopped all nodes and started the new binary. Then it added new Go clients and a gateway, enrolled a recovery key, renewed the identities and rotated the authority key.
The last two runs also sealed the committees of the released `load`. No run installed the systemd unit or the alert rules.

| Mesh before the upgrade | `Verify` calls | Violations | From the stop until all nodes were ready |
|---|--:|--:|--:|
| Healthy | 3,709; 3,344 | 0 | 1.0 s; 3.2 s |
| One dead, one revoked and one replaced node | 5,028; 3,843 | 0 | 4.0 s; 5.7 s, with a 3 s wait before `topology replace` |

Two steps of the changelog were incomplete. `topology replace` refuses a running node, so one that the first release replaced must be stopped first.
And the step that seals the committees of `load` did not say how to recognize them.

## Eighth check, at `43c23cc`

This is a model-written check, by a model that wrote only the test change below. `audit.mjs --seed 901 --duration 60` found **no violation**
in 16,347 `Verify` calls and 25,997 events, and caught 31 of 31 doctored records. Its slowest response took 1,802 ms.

Reading `a000efe` (declined requests) and `978b53b` (resumed peers) found no wrong verdict, lost record or call without a deadline.

| Changed test | Verdict |
|---|---|
| `RequireConflictRefusal` | As strict about the promise: a refusal that lists the accepted digest, with the reason that its list implies. |
| The audit's P2 under partitions | As strict for those who count over the peer ports. No partition cuts a client's or a forwarder's votes, so only kills, pauses and stale disks test those. |
| The audit's replayed placements | Needed, but it also skips P2 and the owners of a receipt for calls in a replayed epoch before the restore. Other epochs are checked as before. |
| The weight in a compacted epoch | As strict about P3 and P4: an acceptance there still violates the verdict rule. |
| `1af13f9`, `bd42386`, `3e36c87`, `fbd3849` | As strict. |
| Starvation in the flood test (`6938272`) | **Weaker, partly repaired.** On two busy CPUs, all 16 intervals counted as starved. A mutant that sheds every identity above 32 queued requests passed 2 of 2 runs, with 425 holds. It now fails 3 of 3, and the unchanged server passed 5 of 5. |

**Defect.** Rejecting every early hold failed 5 of 11 runs of the unchanged server on one or two busy CPUs, always with `OVERLOADED` on a call that
the flooded node coordinated. In the one instrumented case, that node's limit had fallen to 64, and it counted 13 requests of a bystander with at most
8 open calls. So votes that other owners have already decided use up the share at a lagging node. The hold is safe, and the test excused it under starvation. [strict-flood-test.md](strict-flood-test.md) has the fix.
