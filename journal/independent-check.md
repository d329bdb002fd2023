# Independent check

The simulator and `qcmesh check` were written together with the product, so they could share its misreadings. This is a
model-written check, by a model that wrote none of the product. It wrote the first version of [test/audit](../test/audit/README.md)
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
