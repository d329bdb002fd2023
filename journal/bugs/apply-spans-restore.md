# A `registry apply` that spanned a restore registered an erased epoch

**Found by** a tester, a model, with `restore/apply_reviewed_before_restore.py` and `restore/apply_in_parts_spans_restore.py`.

**Symptom.** `apply` checked its file against a rolled-back log, `restore --all` finished, and `apply` then stored an erased epoch, which accepted a second digest.

**Cause.** Only the command checked epoch numbers, once, before its review.

**Fix.** The request of a part with epochs has `max_restore_id`, group 0's restore ID in the state that was checked. A proposer puts the update in no entry after a higher one. It has the whole log before the index that it proposes for, so no restore can come between. An update before the seal is sealed by it. A second check in the command would leave a race.

**Cost.** Such an `apply` fails and must run again. The log's format is unchanged.

**Test.** `TestEpochThatWasReviewedBeforeARestoreIsRejected`.
