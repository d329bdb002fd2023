# A rehearsal's `received-updates/` vouched for its own log

**Found by** the model that wrote [the approval of logs](restore-continues-rehearsed-log.md).

**Symptom.** One node had a rehearsal's `data/` and `received-updates/`. `restore` registered the rehearsal's signers, and applied its seals and drains. Emptying that `data/` did not help.

**Cause.** `restore` copied every archive to the journal first, and the journal is the trace that approves a log.

**Fix.** An owner archives an update before it votes, so a majority has each real one. `restore` now reads the archives once without writing. An update is *disputed* if a log has held it, more archives lack it than have it,
and neither the journal nor the longest checked log has it. An empty archive counts for neither side, so the only surviving one still needs no flag.
A dispute ends the command, which names the nodes. `--confirm-log` replays the updates. Its preview uses a temporary copy of the journal, because every later restore would replay what the journal has.

**Rejected.** Omitting disputed updates. The same files arise when the other machines are rolled back, and the omitted epoch could then be registered again.

**What cannot be fixed.** A rehearsal's disk that is not known stale is checked, and its log counts (`TestKnownIssueRestoreContinuesARehearsalThatIsNotKnownStale`). The machines are then equal, byte for byte, to those
of a mesh that lived through the rehearsal and had four machines rolled back. The nodes spread that log before any command runs. The same equality holds if half of the archives are a rehearsal's (`TestKnownIssueRestoreReplaysHalfOfTheArchives`).
A [later fix](rehearsed-update-file-becomes-real.md) extends the rule to updates that no log is known to have held.

**Cost.** A restore downloads the archives twice. It needs `--confirm-log` if most of group 0's machines were rolled back whole, no intact disk is left, and this copy of `admin/` never saw a later update.

**Tests.** `TestRestoreReplaysNoRehearsalsReceivedUpdates`, `TestRestoreReplaysConfirmedReceivedUpdates`.

**Changed later:** [a restore replays only what is known to be real](../decisions/restore-replays-only-known-facts.md).
