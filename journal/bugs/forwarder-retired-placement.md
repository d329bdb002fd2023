# A forwarder kept a placement in a retired group

**Found by** a tester, a model, as a lead from reading. The test showed it: each call for that epoch held.

**Cause.** A client looks an epoch up again if its group has no address, but a verifier's forwarder skipped that check. No retired owner is left to contradict the placement.

**Fix.** A cached placement in a retired group counts as unknown there too.

**Cost.** None.

**Test.** `TestForwarderLooksUpAPlacementInARetiredGroup`.
