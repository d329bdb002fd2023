# Tests that assumed that every owner has an acceptance

**Found by** CI, where `TestExposureOfSeveralSigners` failed in 2 of 20 runs. A reviewer (a model) found the cause.

**How it showed.** `evidence exposure` listed four releases, and the test expected three.

**Cause.** A call returns after three votes. An owner that is slow to get the accepted certificate can get the conflicting one first,
and then marks it. `TestEvidenceExposure`, `TestDashboardAndAlertsOnARealPrometheus` and `qcmesh demo` made the same assumption.
Tests that restart the other owners before the conflict are safe, because a start copies the records of a majority.

**Fix.** `meshtest.WaitForMarks` reads each running owner's marks, and the three tests send the conflict only once all have the first one.
Their assertions are unchanged. The demo first repeats the accepted release at every owner.

**Cost.** One scan per owner in each of those tests.
