# A stopped witness blocked a cold start without end

**Found** by a model that tested the fix for [rehearsed restores](rehearsed-restore-outranks-mesh.md), with `recovery/stopped_rehearsed_witness_blocks_start.py`.

**Symptom.** A witness showed a rehearsed restore and was stopped. The group, with five intact disks and four intact witnesses, never started.

**Cause.** Only a matching log at that witness ended the hold.

**Fix.** The hold also ends 20 s after the witness's last message about the fork. The group then acts as if that node had never started.

**Test.** `TestStoppedWitnessWithARehearsedRestoreBlocksNoColdStart`.
