# An offline rotation from a backup undoes a retirement

**Found** by a tester, a model, with `open/offline_rotation_undoes_retirement.py`.

**Cause.** `registrylog/activegroups.go` compares only node counts, so a later generation's book may drop a retirement. The group then waits for retired witnesses.

**Open.** No fix was attempted, for lack of time. The tester repaired it once without losing a record: replace and start the retired nodes, activate, restore and retire.
