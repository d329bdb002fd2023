# Voting before the copy ends

A node with an empty or damaged disk counted in no majority until it had copied or compared every record. That is 9 to 11 s at one million decisions, and hours at 90 days.
Meanwhile a group of six survived one further failure instead of two. A group that restarted and needed such a log held for as long. [Recovery](../../docs/recovery.md#early-votes) has the rules and the argument.

[The import](refill.md) later replaced the skip and the rewrite that are described here, and listed enormous rounds separately.

## Options

| Option | Outcome |
|---|---|
| Highest round per epoch only, as in b5f7457 | One enormous round, or random ones, put nearly every key of the epoch below it. The node then never votes there, and a restarted group holds. |
| Copy each requested key from the fenced peers, only | Independent of rounds. But it needs as many peers as a recovery, and for an empty disk those are a majority by themselves. So it adds no tolerated failure. |
| Both | Chosen. The rounds give the tolerated failure, and the copy covers every other key. |
| Each copy also names the gap up to the peer's next round | Would keep the tolerated failure below one enormous round. It needs a successor search in the index, learns nothing about an epoch without requests, and never finds an open gap in a busy epoch without probing ahead. Not built. |
| A filter of all keys | About 5 GB at 90 days, by estimate. Not built. |
| Make the node active, with a stored flag, as in b5f7457 | Each test of `Active` and `IsServing` then needs a rule, and a forgotten one is unsafe. Here the node stays recovering, so a forgotten one only holds. No stored format changes. |

Staying inactive has two costs. The node has no vote in the registry log, so a group that needs it stores no evidence and no seal. It also sends no report, because a report of
an incarnation above its disk's progress would mark a trusted disk as stale at the next start. Witnesses therefore miss a rollback to a moment of the same recovery, which needs a false declaration or statement too.

## What review of the first version found

The model found no counterexample to the rules as built. These were found by reading, and each has a scenario and a mutant.

| Mistake | Correction |
|---|---|
| A peer answers while it is stale, finishes its own recovery without a restart, and counts as trusted in the next attempt. Its boot ID is unchanged, so its old answer counted. | Each fence reply discards that peer's earlier answers. The scenario covers its rounds, not its copies of keys. |
| A run of endorsements takes its vector at the end of the batch. By then a fence reply may have put a successor's incarnation in it. | An early voter answers each merge at once. |
| Peers skip a refilled log, because it has only copies. The first early vote ended that part, so five peers would have compared all the rest. | The keys of early votes are written again after the refill. |
| A peer that had fenced the node before that rewrite would skip the refill, and stop before the rewritten records. | The rewrite raises `RelocationEnd`, as pruning does. |

## Evidence

The group model has separate steps for a fence and for the read of the key, and uses the product's `ReadSet`. It has one attempt per incarnation, so it could not find the first mistake above.

| Search with early votes | States | Result |
|---|--:|---|
| Five: two restarts; with an old copy; void marks; the barrier | 0.8; 4.0; 1.3; 0.2 million | Safe |
| Five: three restarts, one recovery at a time | 23 million | Safe |
| Six: a silent and a stale owner, two restarts, one recovery at a time; an old copy | 12.7; 3.9 million | Safe |
| Six: any stale owners, two concurrent restarts | 10.6 million | Safe |
| Six: a silent and a stale owner with two concurrent restarts; three serial restarts | Over 100 million each | Incomplete, without a counterexample. Not in the tests. |

Five weakened rules each have a counterexample: one peer suffices, a read precedes its fence, a restarted peer answers, a half-filled disk is trusted, and a disk stores which keys it has.

The simulator's durability check now counts an early voter for each key that it would serve. A new kind of schedule stops the copies of logs during the faults. 4,000 passed in groups of five and 4,000 in groups of six; 70% had an
early vote of a new process, and 31% a fault at an early voter. All 19 mutants are detected. Four survived their first scenarios. One of those shows a second defense:
a disk that was never active counts only in a first start, so that scenario needs an old backup.

No mutant covers the early release of the anchor, the wait for statements without a record, the omission of disputed marks, or the stops for unchecked entries and for a report of the node's own incarnation.

## Measurements

`largestore` with one million decisions and 6,000 epochs, 366 requests a second, six nodes on four CPUs with AVX-512 IFMA, at the lowest priority on a machine with a load average of 40 to 220.
Withheld CPU time and larger stores were not measured. The second and third run of each row alternate with the two of the earlier code.

| Seconds, each run | Before | After |
|---|---|---|
| An empty disk may vote, from `listening` in its log | 8 to 11 | 0.3 to 1.0, in eight starts |
| Its first vote, from the start of the process | 8.8, 10.6 | 2.1, 2.7, 2.8 |
| It is ready | 8.8, 10.6 | 12.3, 11.4, 12.3 |
| A group that restarts during the refill decides a new and an old key | 1.6, 2.0 | 2.0, 1.9, 0.6 |

The first vote misses the goal of 2 s. The node could vote about 2 s earlier; the client probably waits out its redial backoff, because it has a majority without that owner. That was not isolated.
The refill is 15 to 30% slower, on CPUs that now also check signatures. With five intact owners, the restart did not wait for the refill before either.
