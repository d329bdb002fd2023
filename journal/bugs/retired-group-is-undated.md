# After a retirement, no list of acceptances was complete

**Symptom.** Once a group was retired, `acceptances` exited 4 for every period.

**Cause.** Only a group's own stores knew the time of its last pruned release, and they are gone after the retirement.

**Fix.** `topology retire` reads that time from a majority of the owners, and signs it into the address book, which also records the retirement and which no restore undoes.
Auditors get it from `GetTopology`. A group that does not answer is dated an hour after the retirement, which allows for the command's clock. One that an earlier release retired gets that date at the book's next change.
Two books that differ only in these dates do not conflict, because either date is a valid bound.

**Rejected.** The time of the retirement alone: a group is retired about 90 days after its last release, and all of those days would stay incomplete.
The surviving groups' times: an epoch may have had no stripe there.

**Test.** `TestRetiredGroupIsNoLongerNeeded`, `TestGroupThatIsRetiredWhileStoppedMayHaveReleasesUpToItsRetirement`.
