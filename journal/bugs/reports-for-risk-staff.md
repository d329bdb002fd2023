# Smaller faults in the reports for risk staff

**Found by** testers and reviewers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new epoch with too many quarantined members registered silently. | The warning counted only lineage. | It counts evidence too. | `TestExposureOfSeveralSigners` |
| `committee` omitted disabled epochs. | A long list kept only the highest ones. | It keeps every disabled one. | `TestTruncatedCommitteeListKeepsAnEpochThatAnUnloggedProofDisables` |
| `committee` and `exposure --signer` counted signers with new proofs. They and `lineage` answered during a restore of group 0. | They read only the log. | They read the evidence first, which fails during that restore. | The same, for the proofs |
| `committee` showed a pending seal as sealed. | It ignored the barrier. | It shows `seal pending`. | `TestCommitteeIsSealedOnlyOnceItsSealIsStored` |
| After any retention run, `exposure` exited 3, which hid an unreachable group. | One status covered both. | A list that lacks only entirely pruned epochs exits 4. It is still `incomplete`. | `TestExposureCoversMembersThatALaterParentMadeRelated` |

**Cost.** One more majority read per command. `committee` weighs every unpruned epoch.
