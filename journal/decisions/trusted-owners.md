# A recovery counts trusted owners

## Problem

A cold start needed every owner and a majority of the witnesses, and then remembered itself, so that a late report could still stop the group.
That took stored reports, a history of starts, stop lists and a check of `anchorPath`. Eight scripts still got a second digest, a 3 s pause
beside one dead node stopped a group, and a rehearsal's disk could stop an intact one with its reports.

Now each owner has a level of trust (`quorum.Trust`), and a recovery ends when the owners that it has copied satisfy `quorum.ReadSet`.
[Recovery](../../docs/recovery.md) has the design. This entry has the choices that the design left open, and the first versions that were wrong.
Options were compared by reasoning, by `quorummodel` and in the simulator. Only the last section has measurements.

## Counts for other sizes

A trusted majority suffices for any size. For an even size, so does a trusted half among a majority plus one that are not replaced.

| Group of two | Verdict |
|---|---|
| Two trusted owners | Safe, but no disk could ever be replaced. |
| Both read, one trusted | The first version. The model gave a second digest: a copy replaces 0, owner 1 restarts stale, and the original 0 recovers from it. |
| Two trusted, or the active peer | Chosen. A lost disk needs a restore only if the other owner restarts before the refill. |

## First start

"All disks are new" stops being true as soon as one owner is active, so it cannot be a rule for the peer set. Instead each new disk vouches for itself, for one
boot, once every owner and the groups that it asks have answered without an epoch on the group. The ordinary count then applies.

Two first versions were wrong. One let such a disk recover from any majority. The next discounted only the node's own new disk, so four
of five could still start each other, and the fifth had no fence with which to refute their second installation (`TestFirstStartFencesAtEveryOwner`).
The statement for a first start replaces only the other groups' answers. If it replaced the owners' too, an old `admin/` would start a reinstalled majority.

The hold for nodes beyond the address book is gone, since a rehearsal could trigger it. One case remains, which no rehearsal of a used mesh can: group 0 has an empty log, and such a node has entries.

## The upgrade always needs a statement

The design trusted an old store whose `anchor.bin` matches, under a declaration. But that file is not in the declared directory. Three machines from images before the
upgrade, with new anchor volumes, would be three trusted owners, where the earlier release held. Waiting for all owners instead would still miss a rollback of the whole group.
So the upgrade ends with `resume`. For the same reason a declaration counts only if it was set when the disk was last active.

Dropping the stored reports at the upgrade lost a detection: `up` resumed a rolled-back group that the earlier release held. They now count once more, in memory.

## Disks from a rehearsal

A backup that was booted in isolation has fences for every owner, and the fence rule would mark each intact disk as replaced.

| Option | Verdict |
|---|---|
| Only trusted owners' fences count | Rejected. With one silent owner, an unvouched intact disk can have the only fence. |
| Ignore an unvouched owner whose incarnation no trusted one knows | Rejected. After a false statement, the one intact disk looks the same, and it is the last protection. |
| A disk forgets its fences of other owners when its anchor shows a rollback, or an active majority does not know its incarnation | Chosen. The model already lets a stale disk lose them. |

A whole rehearsed machine can therefore still hold a cold start. It cannot add to the registry: no node takes entries or a Paxos value from an untrusted disk, and an unvouched
owner with either does not count. The first version set such a disk aside after 2 s, like a stale one. The simulator showed that this erases an intact disk that alone has learned a chosen entry,
because three active owners of six cannot choose it again. Without an active majority, the node now asks for `resume`.

When the latest `data/` returns after a start on an old one, it takes that start's fences of other owners, but not its incarnations. Their fences may hide a foreign one.

## Late reports without a history

Each report carries the progress of the disk from which its incarnation started, if that disk was trusted. A witness whose last report lies beyond it keeps that report and
returns it, until the node has recovered as stale. Replies to a recovery carry the same value, so a node that has noticed does not refill from peers that have not.
Nothing is stored, so a restart of the witnesses or of the owners ends the detection. It only ever catches false declarations and statements.

## Waits

The 1 s for further owners and witnesses starts when the answers suffice, not at the start: machines that boot over minutes would otherwise never get it. The first version started it again whenever the answers ceased to suffice. Under load each report of an active peer overtakes its last reply, so a node never rejoined while a site was down.
One of 2,500 schedules in groups of five showed it (`TestRestartWhileASiteIsDownEndsUnderLoad`). No later attempt waits
for an owner that has missed it. A cold start copies every trusted or unvouched owner that has answered, however long that takes, because a slow copy may be from the only intact disk. The exception is a peer whose
log must be compared from its start. It gets 1 s if the others suffice.

## Package

`protocol/recovery` owns the fences, the trust and the reports, and reaches the records through `recovery.Records`. `replica` stores its cursors in a value of its own. A cursor that lags is
harmless, so only their reset must precede the write that relies on it.

## Checks

In the simulator, a restart of one node, of a group or of the mesh ends within 200 ms if every node answers (`TestRecoveryThatEveryNodeAnswersWaitsForNoTimeout`).

Two runs of `qcmesh chaos --nodes 12 --duration 30s --rate 200`, each with all processes on one CPU, ended with no unresolved request and no violation. The earlier
recovery of over 60 s on one CPU did not recur in them, and its cause is still unknown.

Restore seed 71001727 of the earlier simulator held a group of three until a restore. Its trace shows one empty disk, and a second node whose address led to a stale copy while the current disk
ran elsewhere. Two of the three reachable disks were stale, so the hold was right, and the schedule had left the fault bound.
