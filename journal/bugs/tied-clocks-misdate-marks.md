# Two slow clocks misdated marks

**Found** by a tester, a model. With one node down and two clocks two hours behind, `GetRecord` reported a time two hours early, for good.

**Cause.** Two of four clocks are a tie, and the lower median won.

**Fix.** For marks the upper median wins, because too early a time lets retention prune early.

**Cost.** With one node down, two fast clocks now date marks late, which delays their prune. Nothing tells the two cases apart.

**Test.** `TestTiedClocksDateAMarkByTheLaterTime`, `evidence/slow_clock_pair_misdates_mark.py`.
