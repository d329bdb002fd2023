# Voting before the copy ends

[The design](large-store-design.md) has the problem, the three phases and ten rules. This entry is the review of those rules against the code, by someone
who had not written them, and the measurements. The design's table includes the corrections.

## What broke

| Rule | Counterexample to its first wording | Correction |
|---|---|---|
| 1 | A peer prunes an epoch after its fence reply. Its list omits the epoch, and the node, which lacks the seal, treats those keys as new. | A page depends on the peer's registry log. |
| 2 | After a restart of the group, a client audits the owners whose votes decided, and fails the call if one abstains. It remembers old keys, so a half-filled voter would hold its calls on new keys. Released clients do that too. | The owner answers from a majority read. |
| 5 | A later attempt joins a peer's fence vector. If that has a successor of this node, the votes of the same batch carry the successor's incarnation. A check at the next flush is too late. | The node stops voting before the join. |
| 8 | The order would stay in force for hours, while the node acknowledges new writes. | The first vote uses it up. |
| 9 | A, B and C hold a write. B tells the empty A that it is stale, and then becomes complete. C is rolled back unnoticed, and answers A last. At most two disks were ever stale at once, but A skips B, the only holder. | The fence reply must repeat the flag. All reservations precede all fences, so the peer was stale when the set was chosen. |
| 9 | The code also calls a peer known stale if its report has overtaken its reply. That is harmless as a reason to wait, and unsafe as a reason to skip. | Only the peer's own flag counts. |
| Status | A peer that reports was taken to have recovered. With half-filled peers, a third stale node would wait without asking for a restore. | Such a peer still counts as stale. |

All were found by reading. The simulator has a scenario for the first, second, fifth and last. Its scenario for rule 5 does not aim at the single batch.

## What held

- Two owners die during a refill. The attempt becomes obsolete, but the missing set belongs to the incarnation, so the node goes on voting.
- One of them returns and finds two complete peers. It needs a cold start, as it did before.
- After a restore all five owners may be catching up. They recover by cold starts, which rule 8 lets pass. Without rule 8 that is a deadlock.
- A complete disk is rolled back to its half-filled state. The flag is in that state too.
- The stored flag `Recovering` now ends at the first vote, so that the stored progress follows the reports. The disk format is unchanged.

## Coverage in the simulator

Faults that chose their targets at random seldom met a node that was catching up. Schedules with stalled copies now aim three more faults at such a node.

| Share of schedules in which | Before, of 3,000 | After, of 1,000 |
|---|--:|--:|
| A node crashed while it was catching up | 16% | 30% |
| A half-filled disk was replaced or rolled back | 5.9% | 12.5% |
| A half-filled disk acknowledged a write | 6.3% | 7.5% |
| A memory snapshot from during a refill was resumed | 0.6% | 4.6% |

Before that change, 3,000 random schedules caught only 7 of the 21 mutants of these rules. The scenarios catch all, so the evidence for most rules is a scenario, not the number of schedules.
Mutants were missing for sealed epochs in the highest rounds, an audit from a half-filled disk, and a salvaged disk that is not known stale. The simulator has no scan for marks.
Its process test passed without rule 2, because the refill ended before the first scan; the test with throttled links now checks that rule.

## Options

| Option | Outcome |
|---|---|
| A node that cannot hear everyone marks itself stale and votes | Dropped. Rule 9 needs every known stale disk to be stale, and three such nodes would ask for a needless restore. The price: an intact node that is far behind votes only after its copy while a peer is down. |
| Put the highest rounds in the fence reply | Dropped: every plain restart would list 180,000 epochs. The query starts 50 ms after the fences. |
| No reply to an audit of a missing key | Dropped: a client whose other two voters lack the key would time out. |

## Measurements

Five processes on a shared machine at a load average of about 15, with 180,000 epochs of 2,000 committees of 11 signers, and one decision per epoch. The copier
had no range comparison yet, and did not pause. Larger stores were not measured here.

| From the start of the processes | Seconds, each run |
|---|---|
| An empty disk votes, after replaying the registry log from its peers | 2.5, 2.3, 2.6, 2.2, 2.4, 2.4 |
| It is complete | 5.2, 5.1, 5.0 |
| A group that restarts during the refill has decided an old and a new key | 0.67, 0.58, 0.78 |
| The same, for a restart right after the refill | 1.9, 1.5, 1.4 |

The replay meets the goal of 5 s, so it is unchanged. It grows with all epochs ever registered, pruned ones included: [a year's](registry-snapshots.md) took 12 to 15 s.

## Mistakes

On a saturated link, each page of highest rounds waited about 450 ms behind copied records. A refill now pauses until the pages have arrived. At 70 kB/s per connection, the process
tests took 4 to 25 s without that pause, and 3 to 4 s with it. At 20 kB/s a restore did not finish even so, which was [a fault of the copier](range-comparison.md#two-copies-that-never-ended).

The scenario of a cold start first used a client that retries. That hid a fault of the client: after a power loss, the first request on each old connection only discovered
the reset, and the attempt did not ask that owner again. It does now, and the scenario makes one attempt.

My first version still abstained from audits, through an earlier check in the same function. The simulator's durability check also
raised a false alarm: it counted a complete node whose last copied records were still syncing, although every reply waits for them.
