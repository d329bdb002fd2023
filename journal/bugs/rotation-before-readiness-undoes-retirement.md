# A rotation at unready nodes undid a retirement

**Found** by a tester, a model, with `topology/rotation_before_readiness_undoes_retirement.py`. A backup from before a retirement rotated the key while group 0 waited for a dead node. The group then waited for witnesses that were gone.

**Cause.** The command keeps a retirement only if the registry shows the group drained and without records, and that read needed a majority. Nodes checked a peer's or a configured book for this, but not a command's.

**Fix.** Without a majority, the command reads the longest log of one node, and uses it only to keep retirements. A drain is permanent, so an old log can miss a retirement but not invent one.
Nodes check a command's book too.

**Cost.** That read needs the authority key. If it is lost, nodes take only the new key from the first rotation, and say that it must be repeated.

**Test.** `TestRotationBeforeReadinessUndoesNoRetirement`.
