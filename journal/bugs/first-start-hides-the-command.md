# Groups with some new disks named no command, and could wait for each other

**Found by** the simulator: 18 of 300,000 schedules at 301a3a4, all on progress. None lost anything.

| Seeds | Cause | Fix |
|---|---|---|
| 14, such as 116003147 | After a rollback of all machines, a group without epochs had new and unvouched disks. It asked for `resume` only once its new disks were trusted, which needs [trusted disks in group 0](rolled-back-registry-confirms-first-start.md). Until then it named no command. | It asks as soon as it would need its unvouched disks after that confirmation. Otherwise its nodes name the other groups and the commands. |
| 116136937 | The same rule, without any rollback. A power loss interrupted a mesh's first start, and groups 0 and 2 each waited for the other's unvouched disks. Neither asked for `resume`, so the command would have signed nothing. | The same. |
| 116060064, 116102881 | The simulator sent an update once, to a silently reverted owner, which then noticed its snapshot and correctly answered "unavailable". | The simulator asks again after that error, as the command does. |
| 115112256; later 231560503 | It sent the update to an owner that was still recovering, or that had yet to notice a pause. | The same, only if the owner has been in a recovery since it was asked. |

The first guess was that all of the first 15 were a matter of wording. Seed 116136937 was a deadlock.

Letting unvouched disks confirm a first start again would have ended both, and reopened the loss. No rule of trust has changed: only the request for a statement comes earlier.

**Remaining.** Two groups that each have three new disks and three stale ones wait for each other, and no statement about rollbacks can help. They set no alert of their own beyond being unavailable,
and their nodes name `restore --all`. `registry apply` also ends that wait if `admin/` records no epoch there.

**Tests.** `TestGroupsThatWaitForEachOthersFirstStartAskForResume`, `TestGroupWhoseFirstStartWaitsForAnotherNamesTheCommands`, and a mutant.

Seed 230541209 (groups of six, at 7fbbb816) was related, and a gap of the simulator. A first start left two disks new, while two other owners ran twice. The group rightly asked for `resume`,
but the simulated operator signs nothing for a duplicated node. It now discards the surplus copies first, only in a group that has new disks and needs those owners.
