# A proof was reported as stored before its copy existed

**Found by** a tester, a model, with `restore/uncopied_proof_is_lost.py`.

**Symptom.** Group 0 died between storing a quarantine and copying it to `received-updates/`. After a rollback of every `data/` and a restore, the signers counted again.

**Cause.** The copy followed the log in the background. Updates had the same window at all but the owner that the command called, and that one only warned if its write failed.

**Fix.** An acceptor archives a proposed entry's updates and proofs before it sends its phase 2 vote. An entry is therefore outside `data/` at a majority before any node applies it.
Waiting in the barrier was rejected by reasoning: a registration, a revocation and a proof against a signer without an epoch have no barrier.

An archived proof may not have been chosen. It is valid anyway, so a restore imports it, but its absence from the log is no sign of a rollback. An archived update is replayed as an unconfirmed one.

**Cost.** One more file and two syncs at each owner of group 0, for each entry with an update or proofs. They run beside the commit, and markers need none. If three owners cannot write `received-updates/`, registry changes and
quarantines stay pending until one can. Gossip still spreads the proofs.

**Tests.** `TestStoredFactsOutliveAKillBeforeTheirEntriesAreCopied`, `TestUpdateIsNotStoredUntilAMajorityHasItOutsideData`, and the simulator's check of every chosen entry, with a mutant.
The script required stored evidence while the directory was read-only, which the fix rules out. It now kills the nodes at the first report of stored evidence, and ends the mount if none comes within 5 s.
