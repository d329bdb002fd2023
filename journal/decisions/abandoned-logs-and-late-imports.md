# Which of two logs a replay follows, and when an import takes effect

**Problem.** A restore without `backup import` abandons a log that only the backup has. Testers showed that a later import then [mixed both logs](../bugs/replay-mixes-histories.md), or [changed nothing](../bugs/restore-without-import.md).

## Two logs in one journal

| Option | Outcome |
|---|---|
| The import marks all but the backup's last log as lost | Not built. A backup that stopped at the rollback has only the abandoned log, and `cp -n` has no list of logs. |
| Ignore abandoned logs | Not built. They may have the only copy of a proof, a revocation or a parent. |
| Replay the latest restore ID first | Not built. Its updates depend on the common prefix, whose confirmations have the same ID as the abandoned ones. |
| Keep the order, and let the later log decide conflicts | Chosen. It needs no new file, and covers every source of the journal. |

Two logs can disagree on three things. An epoch with two definitions is sealed, as before. A key's binding and the set of groups follow the later log.
An abandoned revocation or parent of a reused ID still applies to its new key: nothing shows that it was meant for the old one only, and it can only lower a weight.

A restore still fails if the journal shows more groups than the address book, and no later restore has continued without them. Those groups may be running.

## An omitted or late import

The backup is on another machine, and neither `admin/` nor a node knows that it exists.

| Option | Outcome |
|---|---|
| `restore` fails without an import or a flag | Not built. It cannot tell a mesh without a backup from a forgotten import, so every script would pass the flag by habit. |
| The follower sends its proofs to the mesh | Not built. An auditor may change nothing, and cannot sign a lost revocation. It would also race with the first payment. |
| Every advice names the import, `backup verify` fails until the mesh has the facts, and a late import applies them | Chosen. |

An import that cannot reach a ready group 0 exits 0 and prints the next step, because the disaster steps run it while all nodes are down.
`backup verify` ignores lost epochs and declarations: the mesh cannot count what it does not know, and a restore chooses unused epoch numbers.
