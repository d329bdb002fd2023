# A rehearsal's `.update` file escaped the dispute

**Found by** a tester (a model), with `restore/rehearsed_update_file_becomes_real.py`: 3 of 3 runs in each of its three modes.

**Symptom.** One node of five had a rehearsal's `received-updates/`. `restore --all`, or its dry run, copied the rehearsal's common parent to the journal, and a certificate with 11 signers then had weight 1.

**Cause.** [The dispute](rehearsed-archive-becomes-real.md) counted only `.entry` files, on both sides. A rehearsal that is killed during a change leaves none for that change, and a884166 writes none at all.

**Fix.** An `.update` file can be disputed too, and every owner with a saved update or a nonempty log counts against it. An update without a fact that a restore replays is exempt:
commands send those to wait for a barrier or to announce a key, and no journal has them. The error names all holders for `--confirm-log`, since a884166 leaves different updates on different nodes,
and advises moving `data/` only if that is the rehearsal's too.

**Cost.** `restore` needs `--confirm-log` or a merged journal in more cases, all with an update that neither this journal nor an intact disk has:
a884166 saved it, another copy of `admin/` sent it without success, most machines are new and have a backup's `data/`, or nodes died just after one had received a partial replay.

**Tests.** `TestRestoreDisputesUpdatesInArchivesWithoutEntries`, and the script.
