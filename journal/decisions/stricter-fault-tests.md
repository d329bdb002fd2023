# Fault tests that were weakened, or kept faults apart

**Found by** models that reviewed the tests and their history.

## Restores with other faults

Chaos and the audit exported the evidence before every restore, which hid that a restore lost proofs. No random test damaged a backup, or ran stray copies or an older `admin/` during a restore.

| Test | Now |
|---|---|
| Chaos | Exports only before a rollback of all whole machines. It damages snapshots, starts stray copies on the replaced disks and rolls `admin/` back, from a second random stream. |
| Audit | Exports nothing. |
| `TestRestoresWithDamageAndStrayCopies` | New simulator schedules, so that the existing seeds keep their events. The simulator has no `admin/`, so only a minority of a group's backups lose registry entries. |
| `test/sequences` | Random operator commands on real processes, with damaged disks, old journals and no export. |

One of 10,000 such schedules failed (seed 2393 at the time). A salvage lost a void mark, so the older live mark returned, and the repair did not notice because fingerprints omit void marks.
After the restore no owner disputes marks, so one kept listing that digest for the sealed key.

## Workloads

These have their earlier sizes again: lineage seeds (300 and 30), signature cases (20,000), chaos signers (1,000), the runner's schedules (5,000) and the audit (6 s at 100 a second).
The gateway's stream test passed if every verdict was a hold, and now needs a stream without any.
The tests of io_uring and of interrupted commands skipped when the kernel refused a call. With `CI` set they now fail.

Two relaxations stay, because each follows a deliberate change of the product:

- `republishAddressBook` runs `topology activate` after the faults: see [the open issue](../bugs/node-misses-move-of-all-peers.md). It reaches only a node that has heard of the newer book on an unverified link,
  so every other node must get the book by gossip. Requiring that the node's status names the command failed 836 of 12,000 schedules. A ready node has no such status, which is the likely cause.
- `capacity_test.go` no longer tests an adaptive hard limit, which the product has lost. It tests the fixed one.

`hasOnlyRecords` lets a node set a store aside only if the simulator itself knows that the disk is from an abandoned log and has records without their entry.

## Timing

| Test | Change |
|---|---|
| The 2 s bound on a hold | Moved to `test/isolation`, which runs alone. Its margin is 500 ms. |
| The first answer of a hold, the open call at a shutdown, and the end of a watch at its certificate's expiry | One attempt, in `test/isolation`. `test/verdicts` repeats three holds after `no_majority` that took at least a second. |
| Evidence streams | Resumed at most once for each expected batch, and only after a timeout of the majority read. |
| Commands with a short `--timeout` | Repeated only if the timeout ended an earlier step. Each run must fail. |
| Evidence, the anchor of a paused node, certificate expiry | Wait for every node's proofs or marks first. |
| The load of the fleet tests | One timeout per call. |
| `sealed_then_accepted.sh` | Runs five of its 25 trials at once. |

Still bounded by wall time: the five seconds of the expiring certificates, single runs of `status`, `restore` and `exposure`, and evidence streams, which fail after two slow reads.

A second model found that unbounded repeats had hidden a shutdown that drops peer messages, and a stream that ends after each page. No test noticed a `watchExpiryMargin` of an hour,
and no unit test a void mark that returns or the loss of either rule of `replica/history.go` on an isolated copy's reports and restored cold starts. Each of these six mutations now fails a test.

## Runs

The sequences passed seeds 1 to 100, and every scenario passed seeds 20001 to 20402. Two of 16 chaos seeds and two of 6 audits missed their 60 s limit on progress around a restore,
in pairs at the same moment, at load averages of 400 to 700 on 32 cores. All four passed when repeated with more CPU, where the audit's restore of the mesh took 1.5 s instead of 39 to 60 s.

## A store that is set aside

`checkObsoleteDisk` trusted the node's own `KnownStale` flag when a stale disk with extra entries was set aside. It now also requires `isStale()`,
and that no intact owner's disk has the last entry. 10,000 schedules pass, and a mutant that sets aside a disk with a peer's log fails.

## Later restorations

- A service that learns a group size below three has every node as a seed again. 10,000 schedules pass with this and the narrower `republishAddressBook`.
- `documented/latent_damage_during_refill.sh` damages three running nodes, so that a refill finds what no start has verified. The audit's small stores do not reach that case. It passes.
- `connectors/gateway_pool_above_limit.py` excused every closed connection with status 2 if its client had stalled for 0.3 s. Python's garbage collector paused it for 0.21 to 0.28 s, and on a loaded machine it waited
  for a CPU for 9 of 22 s. The gateway then replaced idle connections, as documented. The script now asks the kernel how long each connection was idle, repeats a call only after 490 ms of that, and fails on any other close.

Not done: the audit's partitions still do not cut direct votes, which only chaos and the simulator do. No test runs under a hypervisor or a Docker engine, and CI runs chaos with one seed.
