# What one vote may add to a result

## Problem

The collector took `REASON_SEALED` from any one deciding vote. Votes agree on the verdict and the counted signatures, not on the reason. For a certificate
below its threshold, one owner with a pending seal therefore agreed with two that lacked it. The result said "sealed, nothing accepted", and the other four owners
then accepted the key. A review showed this on ten real processes. The simulator had missed it, because it checked finality only for the refused signatures.

## The other fields

| Field | Who can set it | Finding |
|---|---|---|
| Sealed, in coordination | The coordinator, after W replies | Sound. An owner replies only once it durably has the coordinator's entries about the epoch. |
| Sealed, at or above the threshold | All W votes | Sound. An owner without the seal does not refuse. |
| `historyIncomplete` | One vote; the reader in `GetRecord` | In a vote it comes with a seal, and had the same fault. In a read it only weakens a claim. |
| Quarantined | One vote | Sound. It needs the marker, which follows the barrier. |
| A listed digest, `QUORUM_LOST`, `EVIDENCE_PENDING` | One vote or reply | Sound. Each says only that something may hold. |
| A conflict | One merge | A coordinator refused at its deadline on a conflict whose proof had failed its check. It now holds. |

## Options for the seal

| Option | Cost | Released clients |
|---|---|---|
| The collector requires equal seals in the deciding votes | One line | Not protected |
| Also, an owner with a pending seal says `BELOW_THRESHOLD` | A second seal state in every epoch | Partly protected |
| A sealed vote inflates its incarnation vector, so that it fences the others | None in messages, but false audits | Protected |
| **The owner first has a majority answer a merge, and lists their marks** | By count, 40 peer messages and one round trip for such a request | Protected |

The second option looked sufficient at first. It is not: one owner endorses, the seal is stored at three, another of those three refuses together with the
two that lag, and those two then endorse. The refusal lists nothing. `TestSealedRefusalListsADigestWhoseVotesAreInTransit` is that schedule.

The last option fixes every client with one mechanism, so the first was not added beside it. Acceptances do not pay for it, and neither do compacted epochs.
Its throughput in a bulk re-check of a sealed epoch was not measured. An owner that reaches no peers now holds such a request.

## The rollback alarm

The audit looks for marks, and any request for a lost acceptance writes its mark again. So a re-check made the next audit pass. The alarm is now state in the
client, and ends when all deciding votes report a later restore. One such vote used to suffice, although the other owners could still accept.

The same re-check hid a rollback entirely if it was the client's first call, because votes precede the audit. A re-check of a remembered acceptance is now audited
first, if it may use a connection that is newer than the last verdict. Auditing before every re-check would have added a round trip to a common call.
The first version watched only the connections of the deciding votes. Random schedules broke it: those stayed half open, and the re-check reached the other owners.

Another client's re-check, before the first audit, can still hide the loss. An owner could tell a rewritten mark only by its time, which comes from
other owners' clocks, so that was rejected.

## Forged votes in the simulator

A forged endorsement had an empty incarnation vector, so every honest vote fenced it, and P9 was tested only against majorities of one kind. It now has its sender's
vector. A coverage mark requires an acceptance that needs both kinds.
