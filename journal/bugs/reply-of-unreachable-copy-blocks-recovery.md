# A reply from a copy that was no longer reachable blocked a recovery

**Found** by the simulator, in seed 30204938 at db49195. It was not tried on real processes.

**Symptom.** A node had two running copies, and its address returned to the older one while both of its peers recovered. The group stayed down until a process was restarted.

**Cause.** Each peer held a reply from the newer copy, which a report had overtaken, and waited for that copy's next one. It ignored the older copy's replies for their lower incarnation,
so it never asked that copy to recover again either.

**Fix.** A reply with a lower incarnation than the same peer's earlier one begins a new attempt, which forgets the earlier one. A new attempt is always safe.

**Cost.** One more round trip if a peer restarts from an old or empty disk during the reservation, or if its replies are reordered across a restart.

**Test.** `TestRecoveryEndsAfterAnAddressReturnsToTheOlderCopy`.
