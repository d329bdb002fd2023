# A majority of the wrong group let a rotation undo a revocation

**Found** by a tester, a model, with `topology/rotation_with_unaware_majority.py`.

**Cause.** A majority of any group counted as a view of all revocations, although that group may have been down during one.

**Fix.** A rotation needs a majority of every activated, unretired group, which intersects the majority of any. An added group is exempt if the registry shows it inactive, since a thief's may never run. Otherwise it revokes every node that `--reinstate` omits, even one that answers.

**Limit.** The command can miss a revocation that only a minority has. [Keeping it at those nodes failed](rotation-misses-minority-revocation.md).

**Cost.** With a group down, a rotation needs `--reinstate`.

**Test.** `TestRotationNeedsAMajorityOfEveryGroup`.
