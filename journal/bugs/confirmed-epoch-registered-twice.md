# `--yes` registered an erased epoch again

**Found by** a tester, a model, with `restore/confirmed_epoch_is_registered_twice.py`.

**Symptom.** Machines and `admin/` returned to a backup from before epoch 2. After the restore, `registry apply --yes` registered epoch 2, which accepted a second digest.

**Cause.** [Every restore of group 0 asked for `--yes`](unknown-lost-epochs.md), which scripts pass anyway, and left the operator to guess a number.

**Fix.** `--yes` no longer counts. The restore names a number that needs no guess: its ID in microseconds. A counter, a date, and a timestamp up to microseconds are all below it, and so are
the numbers that an earlier restore named. Only that number and the next 99,999 are accepted as a committee's first, because "anything higher" would admit a committee that counted from 2^60.
A committee whose known numbers are higher adds the time to its highest. Restore IDs are now at least 100 ms apart, so two restores name different numbers even if the clock went back between them.

**What remains.** The state after the rollback equals that of a mesh which never had the epoch, so no rule can tell a small number that was used from one that was not. Signers that cannot
skip numbers need `--assume-unused-epochs`, which does nothing else. If the rollback also erased a restore, the clock must not return to within 100 ms of that one's time.
Three more ways to a used number were found later: [a future restore ID](unused-epoch-named-twice.md), [a resumed restore](resumed-restore-names-used-epoch.md) and [an overlapping apply](apply-spans-restore.md).

**Cost.** After a restore of group 0, a script must take the number from `unusedEpoch` or pass the flag. `--dry-run` fails as the real run would.

**Tests.** `TestRestoreNamesAnEpochThatWasNotLost`, `TestEpochThatMayHaveBeenLostNeedsAConfirmation`, `TestOnlyNumbersFromTheRestoresTimeCountAsUnused`.
The reproductions' harness passes the flag where it relied on `--yes`, so the other scripts still try the reused number against the journal. This script passes only `--yes`, as before.
