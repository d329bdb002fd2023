# A running node kept refusing a key that a rotation had reinstated

**Found** by a tester, a model, with `topology/second_rotation_needs_restart.py` and `topology/old_key_revokes_after_rotation.py`. A node reported no revocation, yet refused its peers and stayed unready until its restart.

**Cause.** The event loop only raised the minimum key generations that its TLS handshakes check.

**Fix.** It also lowers them when it adopts a book of a later authority generation, as a restart would. Go clients still need a restart.

**Test.** `TestRunningNodesAdmitAKeyThatARotationReinstates`.
