# A replacement got a lower generation than the key that it replaced

**Found** by a tester, a model, with `topology/replacement_below_forgotten_generation.py`. It was a regression from skipped versions. The old key stayed valid, and a gateway rejected the new one.

**Cause.** A backup's offline replacement had a high generation. Peers kept that revocation only in memory, so after a restart without that node nothing reported it, and the first key was valid again too.

**Fix.** Generations [come from the clock](key-generations-from-two-copies.md). Nodes store the revocations of a divergent book until the next rotation, which keeps those that they report.

**Limit.** Nodes do not pass these revocations on, so one that never met the backup's node lacks them until a merge (`open/replacement_misses_unmerged_revocation.py`).
Commands do not copy reports into the book without a question, because one liar could then revoke any node. Forwarding the signed book was not attempted.

**Cost.** One more stored value, in store format 3.

**Test.** `TestDivergentRevocationSurvivesARestartAndARotation`.
