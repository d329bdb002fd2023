# A deleted record of a signing history permitted a second digest

**Found by** a reviewer (a model), from the design's own notes. After `rm` of one record, `sign` signed another digest for that round, which quarantines the key.

**Cause.** The absence of a file meant that the round was never signed.

**Fix.** Each of the 16 directories has a checksummed index of its records and their numbers of digests. It is written after the record, and before any signature.
A listed record that is missing or shorter refuses its round. Opening a history of version 1 indexes it. No directory is empty any more, so tools that omit empty ones copy it whole.

| Other option, by argument | Why not |
|---|---|
| A count for each directory | It lists the directory for each signature, and one lost record blocks a 16th of all rounds. |
| A second copy of each record | It doubles the inodes, and a deletion by name or age takes both. |
| An appended index | A truncation at a line's end looks whole. |
| Keep version 1, with optional indexes | Deleted indexes would look like a history that has none yet. |

**Cost.** Two more syncs. The median of 100 alternating commands, on four loaded cores: 18.3 ms before, 21.3 ms after, and 22.8 ms with 100,000 rounds, whose conversion took 0.2 s.
Creating a history took 57 ms instead of 17 ms, in one run each. An index is rewritten whole, at 19 bytes per round and a 16th of the rounds. The fourth release cannot open a converted history.

**What no history can detect.** A directory that is rolled back with its index equals one in which the later rounds were never signed. A key that also signs elsewhere leaves no trace here.
Only state outside the approver's machine could tell, and `sign` works offline. A record that was deleted before the conversion is such a case too.

**Tests.** `reports/deleted_history_record_signs_twice.sh`, `reports/history_without_empty_directories_is_damaged.sh`, `TestDeletedOrOlderRecordPermitsNoDigestForItsRound`,
`TestDamagedIndexPermitsNoDigest`, `TestVersionOneOpensWholeAfterAnInterruptedUpgrade`.
