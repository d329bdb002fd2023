# A burst at a gateway ended in holds

**Found** by a tester, a model. A burst over 50 streams got 74% holds, and gave another caller 42%.

**Cause.** The client's backlog is a stack. A burst kept it full, so the calls at its bottom expired although the mesh had capacity.

**Fix.** Each connection has at most one new call in the backlog, and such calls leave it in order. A fixed window was rejected unbuilt: it would either limit a distant mesh or exceed a slow one. In one run, all 100,000 certificates and all 580 of the other caller were accepted.

**Cost.** A request of a burst can wait longer than 2 s, as long as its connection gets verdicts.

**Test.** `TestBurstGetsVerdictsAndCausesNoHoldForAnotherCaller`, which fails 6 of 6 runs without the fix. An earlier version paused the mesh from its readers, and passed without it. With pauses of 100 ms, it failed only 2 of 3.
