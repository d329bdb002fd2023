# Explaining a certificate, and diagnosing an outage

## The problem

The only way to learn why a certificate fails was to submit it. That can cause an acceptance, or quarantine signers. During an outage `topology` needed a majority of group 0,
and a seal that waited for a dead group printed "no verifier has answered" for 30 s, although every node of group 0 was healthy.

## `explain`

| Option | Result |
|---|---|
| A dry-run flag in `Verify` | Rejected by reasoning. A node or a proxy that dropped the flag would accept, and the node's code for votes would get a second mode. |
| Evaluate in the command, from the registry and the key's record | Chosen. The signatures never leave the machine, and `verdict.Evaluate` is the verifiers' own rule. |

Three assumptions were wrong:

- `GetRecord` is not free of writes: a majority saves each mark's time and client before it returns. It now has `readOnly`.
- Reading the registry completes the admin directory's journal. `explain` uses the read without it.
- `ListEvidence` needs group 0, whose outage is the usual cause of `evidence_pending`. The record's response now names the members with unlogged proofs.

The exit status is 0 for every explanation, and the JSON field is `expectedVerdict`, so that no script written for `verify` can pay on a prediction's field.
The advice to add signatures omits members that signed another digest for the round, because following it would quarantine them.
`overloaded` depends on the caller, so `explain` names it as a remaining cause and does not predict it.

## The group that a change waits for

The command could have intersected the pending barriers' groups with the groups that look unavailable. That replays the registry during each wait, and misses a group that is
cut off only from group 0. The registry owners already have the tallies, so `GetStatus` reports `awaitedGroups`. Only the second option was built.

## Tolerated failures

The count uses the stop check's rule: a majority of ready owners that all reach each other must remain, whichever owners fail. A property test compares the two on random partitions.
`status` does not probe the peers as the stop check does, because a probe takes 2 s whenever a node is down. A partition therefore shows in it only after about 2 s per owner.

## Times

Whole commands, three runs each, on 24 nodes that shared 4 cores of a loaded machine:

| Registry | `explain` with `admin/` | `explain` with a client directory | `topology` |
|---|---|---|---|
| One committee | 0.07–0.09 s | 0.07–0.08 s | 0.05–0.06 s |
| 2,000 committees, 20,000 signers | 0.13–0.18 s | 0.20–0.23 s | 0.13–0.18 s |
| As many again, and 60,000 pruned epochs | 0.20–0.21 s | 0.86–1.03 s | 0.18–0.21 s |
| The same, with three owners of group 0 killed | 0.85–0.97 s | 0.71–0.91 s | 0.97–1.10 s |

A client, or anyone without a majority of group 0, has no snapshot and replays the whole log. With three owners paused instead, both commands took 5.3 s, which is the timeout of a status request.
