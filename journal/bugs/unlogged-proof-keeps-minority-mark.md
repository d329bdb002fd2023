# A minority's mark stayed listed if it was copied while a proof was unlogged

**Found by** a model that tested the core's verdicts.

**Symptom.** Five owners held a release with `EVIDENCE_PENDING`, and the sixth, which was cut off, endorsed it. It was then `QUORUM_LOST` and on the recall list for good.

**Cause.** An owner disputes a mark only when it copies it, and only if it would *refuse* its signers. An unlogged proof gives a hold.

**Fix.** A verified, unlogged proof also starts a dispute, because the owner never counts that signer again. The mark becomes void only once four owners refuse it, as before.
A recovery uses only the proofs that its disk had before it began, up to 4,096. It stores their signers, for a start that continues it.

**Tests.** `voting/unlogged_evidence_keeps_minority_mark.py`, `TestUnloggedProofKeepsNoMinorityMark`, `TestUnloggedProofThatARecoveryCopiesVoidsNoAcceptance`, and three mutants.

## The other listed digests

The tester also saw 22 digests that stayed listed although each of their requests was refused. Those histories were not traced. Instead a temporary patch recorded every endorsement and copy in 1,500 simulated schedules of six owners,
with crashes, pauses and partitions, but no lost disk. It counted the final marks whose requests were all refused:

| Owners that endorsed | Before | After | Verdict |
|---|---|---|---|
| Four or more | 108 | 108 | Right. The caller saw a proof first, but another could have counted those votes. |
| Three, as in an even race | 63 | 64 | No fix is possible. Four endorsers, of which one is silent, leave the same disks, and a group of six promises to survive that. |
| One or two | 26 | 24 | Not fixed. In each, recovering owners had copied the mark, and their own disks had no grounds to refuse it. |

`TestKnownIssueMinorityMarkThatRecoveriesCopyStaysListed` shows the last row, as an expected failure. Two changes would void more of it. Neither was built:

- A recovery could dispute on the grounds that it copies. Within one silent owner of six that is safe, since an acceptance leaves at most three witnesses against it.
  But two silent owners of six, or one of five, would then erase a paid release from every list although the other endorsers still have it. `TestUnnoticedRollbackVoidsNoAcceptance` forbids that, and a digest too many costs one lookup in a ledger.
- Each mark could record whether its owner has only copied it, and in which incarnation. A fact that arrives after the copy could then void it too. That changes the format of every record and of the refill, and makes the first re-check of a copied mark a write.
