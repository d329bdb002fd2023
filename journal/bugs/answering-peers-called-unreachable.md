# A recovery said "no answer from" peers that answered

**Found by** three scenarios in which a node named all its running peers. The message listed every peer whose reservation did not count, and three causes other than silence have that effect.

| Cause | The message now says |
|---|---|
| This disk has fenced later incarnations of the peers, as a rehearsed machine has. | Empty it, or, if the peers were rolled back, put their data back or restore. |
| The peers' logs have a restore that this emptied node lacks, and it takes no entry from their unvouched disks. | Run the command that `status` asks for. |
| The peers' logs have forked before this node's last restore. | Empty the side that is from a rehearsal, or has missed the restore. No test checks this text. |

**Not fixed.** If every owner answers, the rehearsed machine's fences make the intact disks count as replaced, and the group needs a restore.
Dropping the reply of an unvouched owner that no trusted owner knows was considered. With undeclared anchors a cold start has no trusted owner, and the same disks arise
when all other machines are rolled back, where the hold is right. A recovering trusted owner also copies the unvouched one's fences, so its knowledge would prove nothing.

**Tests.** `waitcause_test.go`, `TestKnownIssueRehearsedMachineInAColdStartForcesARestore`.
