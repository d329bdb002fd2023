# A client acted on an outdated address book

**Found by** the testers "topology" (HANG-5) and "clients and connectors", which are models.

**Symptom.** A gateway that had missed the move of most owners held until its restart. `verify` counted the vote of a node that both other voters knew to be revoked.

**Cause.** The collector read a vote's address book version only after a verdict. After a failure it asked only verifiers that had not answered, and after a timeout at the caller's deadline nobody.

**Fix.** A vote with a newer version counts only once its sender has given the group's addresses. The attempt then asks the moved owners, and discards revoked votes.
A false version disables only its own vote. A timeout also refreshes the addresses. Released clients reject a new vote field, so the key generations could not travel in the vote.

**Cost.** One round trip per group after each change of the address book.

**Tests.** `TestOneVoteLeadsToTheMovedOwners`, `TestVoteDoesNotCountBesideOnesThatKnowItsRevocation`, `TestTimeoutAtTheCallersDeadlineRefreshesTheAddresses`.
