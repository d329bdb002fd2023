# Newer rules hid three mutants

**Found by** CI's `mutants` stage.

**Symptom.** The simulator noticed neither "a signed vote that does not wait for the disk", "result: a re-check before the audit" nor "an audit of the registry log only".

**Cause.** In each existing scenario a newer rule also covered the fault. An owner signs only after [a majority has endorsed durably](receipt-across-a-quarantine.md), and the audit also checks the [owners' positions](rollback-alarm-cleared.md#another-clients-re-check).
None of the older rules is redundant: that majority need not include the signer, and the previous release's votes have no position.

**Fix.** Scenarios in which only the older rule applies. The mutants are unchanged.

**Tests.** `TestOwnerSendsNoSignedVoteWhileItsSyncIsBlocked` fails with the first mutant, and `TestRememberedAcceptanceRevealsRollbackWithoutVoteEnds` with each of the others.
