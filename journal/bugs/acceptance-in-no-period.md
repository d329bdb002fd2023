# An accepted release was in no period of `acceptances`

**Found by** two models, which tested the reports and recorded histories.

**Symptom.** A cut-off site held a request, and stayed down while the period was listed. After its return the retry was accepted. Neither that period nor the next had the release, and both listings exited 0.

**Cause.** A release has the time of its earliest endorsement, here that of the held request at two owners. The command called a list complete once a majority had answered.
A majority has every acceptance so far, but not every mark that will date a later one.

**Options**, compared by reasoning:

| Option | Verdict |
|---|---|
| Each owner keeps the time at which it first had the mark | Not exact. If each site gets the mark in another period, and is down while that period is listed, all three lists lack it. A site that returns after a day would also list that day's releases again. |
| Record the time of every endorsement | Exact with a majority, but each re-check would write its record, and a period would list every release that was re-checked in it. |
| A list is complete only if every owner has answered | Chosen. A mark's time only moves to one that some owner had stamped. So if no owner has a time in a period that has ended, none will. |

**Fix.** The command names the owners that did not answer, and exits 3. It prints the same lines as before.

**Cost.** While an owner is down, every listing exits 3, and must be repeated after its return or replacement. Exposures and the retention export select by no time, so a majority still suffices for them.

**Tests.** `history/acceptance_in_no_period.py`, `TestPeriodIsIncompleteUntilEveryOwnerAnswers`. `storage/upgrade_on_full_volumes.py` lists with two owners stopped, and now allows this one reason for exit status 3.
