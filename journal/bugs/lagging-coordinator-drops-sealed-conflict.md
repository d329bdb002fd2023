# A lagging coordinator dropped a conflict on a sealed key

**Found** by a tester, a model. An owner missed an acceptance, and the key was sealed. A conflicting certificate reached that owner from an identity beyond its quota of sealed keys. No evidence arose, and the equivocator counted in the next epoch.

**Cause.** The coordinator applied the quota by its own empty record, and merged no statements. The other owners compared them only with their caches.

**Fix.** An owner whose record has statements joins the omitted ones. Such a key was always exempt from the quota.

**Test.** `TestConflictBeyondTheQuotaMeetsTheRecordThatItsCoordinatorLacks`. `evidence/lagging_coordinator_drops_sealed_conflict.py` showed it in 2 of 4 runs.
