# A replacement got a lower generation than the key that it replaced

**Found** by a tester, a model, with `topology/replacement_below_forgotten_generation.py`. It was a regression from skipped versions. The old key stayed valid, and a gateway rejected the new one.

**Cause.** A backup's offline replacement had a high generation. Peers kept that revocation only in memory, so after a restart without that node nothing reported it, and the first key was valid again too.

**Fix.** Generations [come from the clock](key-generations-from-two-copies.md). Nodes store the revocations of a divergent book until the next rotation, which keeps those that they report.

**Cost.** One more stored value, in store format 3.

**Test.** `TestDivergentRevocationSurvivesARestartAndARotation`.
