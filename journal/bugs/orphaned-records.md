# Records of a lost epoch entered a new epoch (STORE-3)

**Found by** the tester `leads`, a model, with `leads/abandoned_records_enter_new_epoch.py`.

**Symptom.** Honest certificates of a new epoch were refused, and `exposure` listed another committee's releases.

**Cause.** Records are stored by epoch ID. Damage erased the entry that showed the fork, a restore gave the ID to another epoch, and peers copied
records of epochs that they did not know.

**Fix.** The start after a salvage notes one record for each epoch ID that its log lacks. When an entry assigns that ID, the node checks the record's
signatures before it stores the entry, and sets the store aside if they fail. A copy takes a record only if the sender's log has its epoch. A cursor
that has passed such a record is reset once the epoch is known.

A checkpoint in the manifest was rejected by reasoning: the same damage can erase it, earlier stores lack it, and it would discard the records of an
epoch that the journal replays.

**Cost.** The whole store is set aside, also at an active node, which is then one more empty disk. If a majority of a group has such records, it needs
a second restore, which is why [a restore now skips IDs](orphans-set-active-stores-aside.md). A reset cursor compares one peer's log again.

**Tests.** `TestRecordsOfLostEpochDoNotEnterEpochWithItsID`, `TestCopyIncludesRecordsOfUnknownEpoch`, and the random schedules, which now damage
abandoned disks.
