# Telling damage from a torn write

## Problem

A start must drop a torn commit without a finding, because a power loss tears one on all six owners at once. It must never drop an acknowledged one.
The first format allowed a torn write to leave any bytes in its sectors. Under that model the two cases are the same file, and
[8 KiB of damage gave a second digest](../bugs/journal-damage-passed-for-a-torn-write.md). So the model had to change, not only the format.

## Choice

A device writes 512 bytes atomically. Each such unit has a checksum and the sequence number of its frame, and a new part of the file is filled with valid units first.
A torn write then leaves old and new units, all valid. An acknowledged frame that cannot be read has an invalid unit in each copy, and no old unit in between.
That pattern makes the disk stale, and nothing else does. One bad sector is harmless even beside a torn write.

| Question | Option | Result |
|---|---|---|
| The last frame | A second write that confirms it | Two syncs for every commit. Not built. |
| | Copies that are far apart | Two requests, and a longer range of damage hides both again. Not built. |
| | Any invalid unit makes the disk stale | One bad sector would cost a recovery. As a mutation, it fails two of the tests. |
| | Check only where the next frame would be | The writer chooses that from the state of a checkpoint, which a start does not know. So two adjacent bad sectors in unused space also count. |
| | **Invalid units in two sectors, with no old unit between** | Built |
| The size | In the frames | A truncation removes exactly those that know it. |
| | In the header | A device that destroys the sectors of a write would then lose the whole journal. |
| | In the same sync as the extension | A crash can keep the size without the extension, which is a truncation. So no design has one sync here, unless it extends ahead of need. |
| | **In two sectors of its own, synced with the first frame in the extension** | Two syncs for that commit. The frames keep the size too, for a crash that loses the record. |
| The old format | Read it, and start a new journal beside it | A crash in between leaves two journals, which needs `resume`. |
| | **Rewrite all frames to a new file, and rename it over the old one** | Every crash leaves one whole journal. It needs room for a second one. |

## Costs

- A device that destroys two adjacent sectors in a power loss now makes its disk stale. It loses no record. Damage that the old format hid before the upgrade stays hidden.
- A sector holds 3,968 bytes instead of 4,096.
- A commit that extends the journal takes two syncs. The file never shrinks, so that happens about 128 times until it has 32 MiB, and afterwards only for a commit that does not fit.

`BenchmarkEncodeFrame` and `BenchmarkCommit`, 2,000 iterations in three alternating runs, on four vCPUs of a machine with a load average of 135.
The commits' times are mostly waits for a CPU and for the shared disk. They include the extensions of a new journal.

| Record | | 3cdeeb1f | With units |
|--:|---|---|---|
| 750 bytes | Encoding, µs | 0.29, 0.36, 0.45 | 0.75, 0.60, 0.93 |
| | Commit, ms | 1.55, 2.06, 1.77 | 2.42, 2.20, 1.77 |
| 32 KiB | Encoding, µs | 3.3, 3.1, 3.7 | 8.4, 7.8, 10.7 |
| | Commit, ms | 1.77, 1.97, 2.20 | 2.24, 1.94, 2.27 |

## Tests that the new model replaced

| Test | Change |
|---|---|
| The in-memory disk | It tears an overwrite of a journal, and ends a failed one, only between units. Other files and extensions still get random bytes. |
| `TestDestroyedSectorsLoseNoDurableRecord` | Destroyed sectors of a journal may make the disk stale, and its origin salvaged. Every durable record must still be there. |
| `TestUnreadableSectorsOfAFailedCommitAreATornWrite` | The failed write is an extension, which is where ext4 leaves unreadable blocks. |
| `TestCommitOfAnySizeTakesOneSync` | One sync if the frame fits in the file, and exactly two otherwise. |
| `TestCheckpointsAddNoSyncToTheJournal` | The volume has no room for an extension. |
| `TestOneDamagedSectorOfTheJournalLosesNothing` | It damages the neighbor of a repaired sector only in the header and the size record. Elsewhere two bad sectors now make the disk stale. |
| `rollbacks/loss7_truncated_journal_extension.py` | If its burst is too slow to extend the journals, it truncates their initial size instead of failing its set-up. `TestEveryTruncationOfAJournalIsNoticed` needs no speed. |
| `TestDamagedJournal` | A last frame with two damaged copies was expected to pass for a torn one. |

## Wrong guesses

- A test that removed the size record from the writer still noticed every truncation, because its only extension had a frame that began below the old end. The recorded journal now also grows by small frames.
- Once [the change time](journal-identity.md) counted, the script that damages a journal held for that reason, even without this fix. A model that tested it found that. Both scripts now require a stale disk.
- Two tests searched a journal for a whole signature. A unit's checksum interrupts one in eight, so they search for its halves.
