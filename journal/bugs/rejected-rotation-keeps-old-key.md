# An offline rotation kept the old key valid, or undid a retirement

**Found** by a tester, a model, with `topology/rotation_without_group_keeps_old_key.py` and `topology/offline_rotation_undoes_retirement.py`.

**Cause.** A node took a rotation's book whole or not at all. It rejected one without an active group, and so kept the old key. It adopted one with a retired group, and waited for witnesses that were gone.

**Fix.** It rejects the addresses of both, but takes the chain and the revocations, stores the signed book and passes it on (`registrylog/unadopted.go`). A retirement counts
if the registry shows the group drained and without records, so a rotation still undoes a thief's.

**Cost.** Until the rotation is repeated from that backup, no copy of `admin/` can change the topology.

**Test.** `TestOfflineRotationUndoesNoRetirementAndDisablesTheOldKey`.
