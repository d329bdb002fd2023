# An erased epoch number was registered again

**Found by** the testers "documented", "restore", which are models (RESTORE-9).

**Symptom.** After machines and `admin/` returned from one backup, the next epoch accepted a second digest. The later repair omitted `historyIncomplete`.

**Cause.** Nothing recorded that the restore might not know every epoch, and the repair was a plain seal.

**Fix.** Every restore of group 0 logs a marker. Each committee's next epoch then needs a confirmation. The repair marks the epoch as restored.

**Limit.** When every copy is rolled back, the state equals that of a mesh which never had the epoch, so no rule can check the number that the operator confirms. [The restore now names an unused one](confirmed-epoch-registered-twice.md).

**A failed attempt.** The first fix omitted the marker if most anchors were ahead of their stores, or if another group was ready. A tester, a model, got a second digest from both: an anchor on another volume, or an old machine with an empty `data/`, is ahead too, and a rolled-back group is ready.

**Cost.** Scripts need `--yes` once per committee after such a restore. Registry snapshots have format 5, so the first start replays the log.

**Tests.** `TestEpochThatMayHaveBeenLostNeedsAConfirmation`.
