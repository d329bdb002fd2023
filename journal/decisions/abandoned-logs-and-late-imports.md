# Which of two logs a replay follows, and when an import takes effect

**Problem.** A restore without `backup import` abandons a log that only the backup has. Testers showed that a later import then [mixed both logs](../bugs/replay-mixes-histories.md), or changed nothing.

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
