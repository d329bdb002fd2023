# One disk with a later restore made the others set their stores aside

**Found** by a model that read the code, for machines, `admin/` and a clock that all return to before a restore. Another showed it without the clock: a restore that is
rehearsed on a backup is also later than the real mesh's (`restore/rehearsed_restore_sets_stores_aside.py`).

**Symptom.** In a restart of the mesh, one node had that backup's `data/`. The intact nodes set their stores aside, with their latest epochs and acceptances.

**Cause.** Of two forked logs, the one with the higher restore ID always won, even on the word of one disk that no recovery had checked.

**Fix.** A recovering node sets its store aside only for an active sender, or for more senders of one group than may be stale. Fewer block its cold start, and its status names them.
It also drops their answers, so their incarnations mark no disk as stale. Once the operator has emptied those disks, the group starts without a restore.

The nodes cannot choose themselves. The disks are the same as if that restore were real and four nodes had returned to abandoned disks, where following the majority would forget acceptances.

**Cost.** If three disks of a group are abandoned ones and no other group runs, they now wait for the operator instead of setting themselves aside. That group needs a restore in any case.
This fix assumed a fork, and that three senders are three disks; [a later one](rehearsal-extends-real-log.md) covers the other cases.

**Test.** `TestRehearsedRestoreOnOneDiskSetsNoStoreAside`.
