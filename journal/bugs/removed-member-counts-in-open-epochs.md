# A removed member still counted in about 90 open epochs

**Found by** a tester (a model), by following the manual. It said to register the next epoch and to seal "the old one". The daily roll leaves each epoch open until retention ends it, so the member's signature still completed a quorum in all the others.

**Cause.** The procedure predates the daily roll. The verdicts were right: an epoch's members never change.

**Fix.** The manual has a procedure that seals every unsealed epoch with that member, from the output of `committee --json`. The steps after an equivocation use it too.
Sealing earlier epochs automatically was rejected: a seal is permanent, and refuses releases that are still in flight.

**Cost.** None.

**Test.** `TestManualRemovesAMemberFromEveryOpenEpoch` runs the manual's commands on three open epochs.
