# Outdated replies set a usable disk aside

**Found** by the simulator, in seed 30124005 at db49195. It was not tried on real processes.

**Symptom.** A node with a known-stale disk moved its store aside because "no intact peer has more than 1" registry entries, although both peers had its second one. No data was lost, but the node had to copy everything.

**Cause.** The node waits 2 s for its peers to learn its last entries, and then compared its log with their latest replies, however old. If later replies were lost, those were from before the wait.

**Fix.** After the wait the node begins a new attempt, and only replies to that one decide. It waits up to 250 ms for every peer.

**Limit.** A peer can still learn the entry between its reply and the decision, which no protocol can exclude. The simulator's rule is unchanged, and would report that.

**Cost.** One more round trip, or 250 ms, before such a store is set aside.

**Test.** `TestOutdatedRepliesSetNoDiskAside`.
