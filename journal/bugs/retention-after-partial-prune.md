# Retention sealed the live epoch after a prune of its finished rounds

**Found by** a tester (a model): `storage/retention_seals_epoch_after_partial_prune.py`.

**How it showed.** A later epoch had one old trial acceptance. The operator pruned the finished rounds of the epoch in use, and retention then sealed it.

**Cause.** Ages come from marks, so an epoch whose marks were pruned looked unused.

**Fix.** A partly pruned epoch counts as in use until it is entirely sealed. That holds with remaining marks too, because rounds need not be used in order.

**Cost.** An operator who prunes part of an epoch must also seal it at its end. Until then its committee's later epochs are kept, with a warning.

**Test.** `TestPartlyPrunedEpochExpiresOnlyOnceItIsSealed`.
