# A resumed restore named an epoch that had been used

**Found by** a tester, a model, with `restore/resumed_restore_names_used_epoch.py`.

**Symptom.** The backup was from between a restore's seal and its rerun. After a rollback within the hour, a plain `restore` printed the number that the erased rerun had printed, and a key got a second digest.

**Cause.** The rerun reported the logged ID. It cannot know whether it is the first rerun.

**Fix.** The rerun of a restore of group 0 is a new restore of the same groups, with a new ID. So is that of a restore whose ID is ahead of the clock, because its age is unknown. The groups have no open epoch, so it seals nothing more.

**Cost.** That rerun takes as long as a restore, and needs the same nodes.

**Tests.** `TestRerunOfARestoreNamesANewUnusedEpoch`, `TestRestoreWithAFutureIDIsRepeated`.

**Regressions.** A tester, a model, found two.

- `restore/twice_killed_restore_cannot_rerun.py`: a repetition that was killed before its seal left an order that hid the sealed one, so every plain `restore` failed. `findSealedOrder` now skips such orders if they name the same groups. Test: `TestInterruptedRepetitionDoesNotHideTheSealedOrder`.
- `restore/rerun_drops_reuse_warning.py`: the repetition did not name an epoch that had been registered twice, because the first run had sealed it. A result now has the warnings of all unfinished orders. Test: `TestRerunOfARestoreReportsTheInterruptedRunsWarnings`.
