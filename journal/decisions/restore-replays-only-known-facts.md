# A restore replays only what is known to be real

**Problem.** Three tests showed a restore making something real that the mesh had never chosen.

| Test | What became real |
|---|---|
| `RestoreReplaysAPruneThatALostRestoreCanceled` | A prune that was in the journal, but never sent. It deleted records. |
| `RestoreReplaysHalfOfTheArchives` | A rehearsal's signers and seals, because half of the archives had them. |
| `watch_loses_printed_proof` | Nothing, but a proof that a watch had printed was lost. |

## Prunes

| Option | Outcome |
|---|---|
| End a suspension when the replay passes a lost restore | Not built. It covers retention's prunes, but not an unsent `prune` line. `TestRestoreOnlySealsForAPruneThatWasNeverSent` lost an acceptance that way. |
| Prune if the update has a confirmation | Not built. Commands also confirm updates that the log holds as invalid, such as a prune whose suspension had ended. |
| Prune if a confirmation says that the log applied it | Chosen. The file gets a second line, which earlier releases ignore. Their own confirmations lack it, so their prunes return as seals. |

## Updates that the journal lacks

The old rule let a majority of archives, or an empty journal, vouch for an update. No count can: a rehearsal writes the same files as the real mesh.
Now each such update needs `--confirm-log`, unless a checked log has it or it only adds parents and [a majority has it](ported-restore-and-storage-reproductions.md#bugs-found). A confirmation later in a stale log no longer vouches for the entries before it.

The price is one flag for an administrator whose journal is old. Eight existing tests and `test/sequences` needed it.

That rule would also have disputed a restore's own replays after a power loss. So every replayed update is now written to the journal before it is sent.

## Printed proofs

The copy from the log needs a second read from a majority, which can fail. A command now writes the proofs that it has, before it prints them.
They get their own kind of file, because a pending proof is in no log, and as a `.proofs` file it would raise the rollback alarm.
The first version skipped proofs that a `.proofs` file had. That made the test depend on which copy came first, and the two kinds are now independent.

A proof of which no copy survives is lost. No design can do better, so `received-updates/` moved to the anchor directory, which a declaration keeps out of snapshots.

## Groups that wait for `resume`

A plain `restore` could select them, since the operator has said that something was rolled back. It does not: after a power loss in which one group lost its disks,
that would seal every epoch of the mesh. It cannot ignore them either, because the seal's barrier needs them. So it fails before its order, and names both commands.

## Restore IDs ahead of the clock

The plan was for owners to reject such an ID. But the order's file precedes the order, and every later restore exceeds its ID, so one rejection would have blocked all reruns.
Owners also cannot see an ID that only the journal has kept. The command instead compares its clock with the nodes' before it writes anything.
An ID that is already ahead is still continued, and two such restores can still be out of order.

## Half of a group of six

A plain `restore` selected the groups in which a majority asks for one. If three machines of six are lost, the other three stay active and never ask, so the command found nothing to do
while `status` advised it. It now counts the owners without which no majority is left. A review of each use of `Majority` found that; no ported test did, because those have groups of five.
