# Newer rules hid three mutants

**Found by** CI's `mutants` stage.

**Symptom.** The simulator noticed neither "a signed vote that does not wait for the disk", "result: a re-check before the audit" nor "an audit of the registry log only".

**Cause.** In each existing scenario a newer rule also covered the fault. An owner signs only after [a majority has endorsed durably](receipt-across-a-quarantine.md), and the audit also checks the [owners' positions](rollback-alarm-cleared.md#another-clients-re-check).
None of the older rules is redundant: that majority need not include the signer, and the previous release's votes have no position.

**Fix.** Scenarios in which only the older rule applies. The mutants are unchanged.

**Tests.** `TestOwnerSendsNoSignedVoteWhileItsSyncIsBlocked` fails with the first mutant, and `TestRememberedAcceptanceRevealsRollbackWithoutVoteEnds` with each of the others.

**A mutant that did not end.** With "compaction: a cached epoch does not follow the log", the owners of seed 147 kept copying records from each other. Each event got slower as their logs grew,
and the run was stopped after four minutes. A log of 10,000 records is now a violation of progress. Without a mutant, no log of the scenarios or of 400 schedules reaches 4,000.
