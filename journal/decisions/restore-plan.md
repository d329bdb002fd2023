# The dry run of a restore hid its scope

**Found by** a model that reviewed the second release.

**Symptom.** `restore --dry-run` named one group, and the real run sealed every committee.

**Cause.** The dry run never read the registry.

**Fix.** The steps of a restore run first on a local copy of the longest surviving log. The command prints that result and, on a terminal, asks. An epoch that is registered after the plan is sealed too, and is in the final result.

**Cost.** A restore reads the registry and the missing updates once more.

**Tests.** `TestRestoreShowsItsEffectFirst`.
