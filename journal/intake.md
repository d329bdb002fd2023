# Intake, voter and coordinator

## Problem

Package `coordinator` cast the votes, and `voter` only decoded their requests. One `operation` had the fields of both paths, and five nil checks selected one.
A vote built a `Merge` that was never sent, and evaluated its certificate three times: for the quota, for the mark, and for the reply. A panic checked that the last two agreed.

## Design

`intake` owns what both paths share: admission, the queues, the signature checks, the deadline, the quota and the wait for evidence. Each request has a `Handler`,
which embeds its `Operation`, so a vote is one object where it was two. A generation number replaces the request ID as the guard against work that outlasts its request.

`MergeRecord` evaluates once and returns the facts and the decision, so a mark and its vote cannot disagree. A coordinator still evaluates twice, on different facts: for the quota, and after the replies.

| For the quota, which needs the decision before the write | |
|---|---|
| Evaluate first, and let `MergeRecord` reuse an equal result | A cache that hides the repetition |
| Separate calls to join and to save | A caller could vote without saving. |
| `MergeRecord` calls a function of the voter (kept) | It runs only for a key without statements. |

One case changed. Beyond the quota, a vote for a sealed key without statements now writes no record at all. It used to write the conflicts of a client's proofs, which the proof pool stores anyway.

Only a vote that must confirm a seal needs other owners. It allocates a `coordinator.Merge` then.

The gain in CPU time was not measured alone: the two evaluations were under 1% of a profile. After the change 3,000 random schedules passed, and every mutant was caught.
