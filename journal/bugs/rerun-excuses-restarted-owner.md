# The rerun of a restore excused an owner that had restarted

**Found** by a tester, a model, with `restore/rerun_excuses_restarted_owner.py` and `restore/rerun_excuses_restarted_majority.py`.

**Symptom.** A restore of group 2 was killed after its seal, while one owner of group 1 was down. That owner and two more were later rolled back unnoticed. A plain `restore` exited 0, and a key got a second digest.

**Cause.** [The check](rerun-ignores-group-without-boot-ids.md) took an owner without a recorded boot ID for a paused one if another owner had run throughout. Nothing in a status told a pause from a start.

**Fix.** A status has `bootAgeMillis`, and an order has `planTime`. Such an owner is excused only if its boot is also older than the plan. Both fields are optional, and the owner counts as restarted without either.

**Not chosen.** Counting it once another owner's boot ID has changed needs no field, but fails the second script, where all three were down.

**Limit.** The plan's age comes from the administrator's clock, so a backward step makes a boot look older by that much.

**Cost.** The rerun needs `--group` or `--all` if a majority of another group was down for the first run.

**Test.** `TestRestoreResumesNoRunThatAMajorityWasDownFor` failed before the fix.
