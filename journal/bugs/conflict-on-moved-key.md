# A conflict on a pruned key left no evidence if the key changed its group

**Found by** a tester of marks, which is a model.

**Symptom.** A first certificate arrived for a pruned key. Its epoch was then compacted, or a group was added. A conflicting certificate left no evidence, and the signers still counted.

**Cause.** A compacted epoch keeps no stripes, so its keys belong to the first undrained groups. The cached statements stayed at the former owners.

**Fix.** After a compaction, an added or drained group, or a start, an owner locates its cached keys, and sends the statements of those that have moved to the new group.
It repeats that until a majority there has compared them. The order of arrival does not matter. Comparing all such statements at group 0 would have made it the bottleneck of bulk re-checks.

**Cost.** Two more peer messages in `qcmesh-peer/6`, and 32 bytes per cached key. The receiver's bounds on its cache and its ring apply to transferred statements too.

**Tests.** `TestConflictOnAKeyThatChangesItsGroupBecomesEvidence`, `evidence/conflict_across_added_group.py`, `evidence/conflict_across_compaction.py`.
