# The simulator did not recognize a replacement with a lower incarnation

**Found** by the simulator, in seed 41007832 at db49195. The product was right.

**Symptom.** A violation of progress named a node that was serving, and had only one process.

**Cause.** The simulator takes the disk with the highest incarnation as a node's current one. In a group of two, only a second copy of the peer knew the old machine's last incarnation, and that copy
was switched off. The replacement therefore chose a lower one, and the checker never counted it as a voter. That is harmless, because the old incarnation's key is revoked.

**Fix.** If the current disk is gone, a process with a later key generation becomes current when it recovers. No rule is removed, and the durability rules now apply to that process too.

**Test.** `TestReplacementWithALowerIncarnationBecomesCurrent`.
