# After a rolling reinstall, `acceptances` omitted pruned releases and exited 0

**Found by** a model that recorded histories.

**Symptom.** After four owners of six had been reinstalled or returned to images, one at a time, a period with a pruned release was called complete.

**Cause.** A store dates only the records that it prunes itself. It assumed the present time if it saw at its start that it lacked records, but a reinstalled or imaged machine looks intact. A recovery copies no pruned record.

**Fix.** An owner that learns of a prune of its group's keys during a recovery stores the present time before that entry, and reports at least that time. A disk that already has the entry has also dated its marks.
The rule needs no verdict on the disk, so it also covers a rollback that nobody notices. Prunes of other groups do not count, or an added group would make every earlier period incomplete.

**Not built.** Copying the peers' times would be exact. But a store computes its time off the event loop, and the recovery would have to ask again for each prune that arrives during its copy.

**Cost.** An intact owner that was down during a prune also reports the time of its return. If more than two owners of a group do so, a period that starts before that time exits 4 although it is complete.

**Tests.** `history/reinstalled_owners_hide_pruned_acceptances.py`, `TestRecoveryDatesThePrunedMarksThatItSkips`, `TestRecoverySkipsNoMarkOfAnotherGroup`.
