# `sign` took a wrong path for a new history, and signed two digests

**Found by** a tester (a model). `sign --history=~/history` ran in two working directories. The shell does not expand that tilde, so each got a history of its own, and the keys were quarantined. An empty mount point had the same effect.

**Cause.** A missing history counted as proof that the keys had never signed. The command only printed a line.

| Option | Result |
|---|---|
| Reject a leading tilde, or every relative path | It leaves the unmounted volume, and breaks existing relative paths. |
| Remember each history's path in the home directory | A container has no lasting home, and a test that reuses a path would fail. |
| **Create a named history only with `--create-history`, at an absolute path** | Chosen. Existing histories open as before. |

The history in the home directory is still created unasked, so the quick start needs no flag. `signinghistory.Open` keeps its documented meaning, and `OpenExisting` creates nothing.

A second tester found that an empty variable still selected the home directory. It is an error now.

**Cost.** One flag with a named history's first signature.

**Not fixed.** A deleted record is not noticed; that needs a new format. A rollback of the whole directory cannot be noticed locally. A home directory that is not mounted gets a new history, and so does a job that lacks the variable.

**Tests.** `TestSignCreatesANamedHistoryOnlyOnRequest`, `reports/history_flag_with_tilde_signs_twice.sh`, `reports/variable_without_value_signs_twice.py`.
