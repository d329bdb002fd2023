# A waiting node advised erasing the only copy of an acceptance

**Found by** a tester (a model), with `restore/tail_remedy_drops_acceptance.py`: 3 of 3 runs. It was a regression of [the stricter confirmation of a log's tail](emptied-disks-confirm-abandoned-tail.md).

**Symptom.** Outside group 0, a node whose store a884166 had salvaged waited after two peers had lost their disks. Its status advised emptying it, which erased an acceptance of those three nodes.

**Cause.** The status advised a restore only in group 0, because only a restore of that group approves a log.

**Fix.** If emptying the node would make a stale majority, it advises `restore --all` in the other groups. The error of a restore without group 0 now advises that for every disk that is not a rehearsal's.

**Cost.** That restore seals the epochs of all groups.

**Tests.** `TestUnconfirmedTailOutsideTheRegistryGroupKeepsItsDisk`, and the script.
