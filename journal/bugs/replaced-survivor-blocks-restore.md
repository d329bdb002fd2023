# The dispute waited for a disk that no peer could reach

**Found by** a tester (a model), with `restore/replaced_survivor_blocks_restore.py`: 4 of 4 runs. It was a regression of [the dispute](rehearsed-archive-becomes-real.md).

**Symptom.** The only machine that was not rolled back had moved since the others' images, and had an update that the journal lacked. `restore --all` timed out, even with `--confirm-log`.

**Cause.** The dispute waited for a peer to check that disk. It did so before it read `--confirm-log`, and before `restore` published the address book that the peers needed.

**Fix.** Confirmed updates need no wait. For the others, a real run publishes the address book first. A timeout also names the holders and `--confirm-log`.

**Cost.** A dry run publishes nothing, so it needs `--confirm-log` in that state.

**Tests.** `TestRestoreContinuesTheLogOfAMovedSurvivor`, and the script.
