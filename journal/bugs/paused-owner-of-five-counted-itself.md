# A reverted machine in a group of five gave a second digest

**Found** by a model that reviewed the replaced tests. Three owners of five accepted a digest. One returned to a snapshot of its memory and all its disks, noticed the pause,
recovered with the two owners that had missed the acceptance, and accepted a second digest with them. Release e26886b held. Commit 47c83e1f had left the declared journal out of the test's snapshot.

**Cause.** After a pause, the declaration vouched for the disk again. It is false in this case, but it is the usual way to revert a virtual machine, and a group of five tolerates no silent owner.

**Fix.** In an odd or growing group, a paused owner does not count itself until it has a statement. Its trusted peers still count it, because an intact peer loses nothing by that, and so all five can pause at once.
Making the disk unvouched for everybody would be simpler, but any pause of three owners would then need `resume`. A group of one is exempt, because it has no peer.

**Cost.** A pause while two owners of five are down holds the group until a third peer returns, or until `resume`. So does a machine that starves a node for 2 s then.

**The first version** kept the mark in memory, and let every peer count the paused owner. A model that tested it got second digests by restarting the held node, and by adding a peer with an empty disk. The mark is now stored, and sent to the peers.
That change first dropped the copy in memory, with its test, and the same tester got a second digest from a write error right after the revert. Both are back.

**What remains.** Two machines of five that are reverted together count each other. Preventing that would hold a group whenever two owners pause beside one that is down.

**Test.** `review/whole_machine_snapshot_second_digest.py`, `review/reverted_owner_of_five_regains_trust.py`, `review/write_error_erases_pause_mark.py` and `TestPausedOwnerOfFiveDoesNotCountItself`. `documented/memory_snapshot_second_digest.py` again reverts a declared journal.
For three running owners of five, `recovery/faults_beside_dead_site.py` and the simulator's outages now require a request for `resume` after a pause, and a decision within 5 s of it. `TestThreeOwnersDecideAndTwoHold` runs `resume` for its paused owner.
