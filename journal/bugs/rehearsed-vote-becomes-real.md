# A rehearsal's unlearned Paxos vote became a real registry entry

**Found by** a tester (a model), with `test/reproductions/restore/rehearsed_vote_becomes_real.py`.

**Symptom.** A rehearsal was killed during `registry apply`, so one node had voted for the entry and not learned it. That `data/` then reached
a real node, whose anchor showed it to be stale. The next registry change, or `restore --all`, chose the rehearsal's value. It made 11 real signers
clones, and their certificates were refused for good. With `PRUNE=1`, the rehearsal's seal and prune deleted an accepted certificate's record.

**Cause.** The rule for unchecked logs did not cover the Paxos register. A known-stale disk kept its accepted value when it became active,
and the peers of a cold start joined it. With a higher ballot, it could also displace a value that the real group had chosen.

**Fix.** A recovery joins the registers of its last attempt when it ends. A known-stale disk discards its own accepted value first, and no node takes one
from a recovering peer that is known stale. Promises are kept, because a higher one only rejects proposals.

**Why no chosen value is lost.** A stale disk may lack any vote, so the recovery's argument never relies on one. The fix treats the value as lost.

- With W active peers: the node copies W of its N - 1 peers, of which one voted for the value or has recovered it. Active peers' values always count.
- In a cold start: W disks voted, and fewer than W are stale, so one voter is intact. Every node copies that one directly, also with two stale disks.
  A peer's value is ignored only if it was counted as stale when the peer set was chosen, or calls itself stale, and has not become active since.
- The node discards its value in the same step in which it joins its peers', so a late report cannot erase what it has copied.
  Its state is written after the register, so a crash in between leaves a known-stale disk, which recovers again.
- In a restore, every voter may be stale. If a node has learned the entry, `restore` continues the longest log. Otherwise no caller has seen it confirmed, and
  W owners archived its updates and proofs in `received-updates/` before they voted, from where `restore` replays them. Markers are proposed again.

**Limit.** A rehearsal's disk that nothing shows to be stale still counts as real.

**Tests.** `TestRehearsedVoteBecomesNoEntry` and `TestRehearsedVoteDisplacesNoChosenValue` in the simulator, and the script.

**Cost.** No format changes. If only stale disks voted for an entry that only an unreachable node has learned, a restore now abandons that entry and replays its updates,
as it does when those disks are rolled back further.
