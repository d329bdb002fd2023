# A re-check made retention prune the live epoch

**Found by** a tester (a model) that reviewed the fixes of retention.

**How it showed.** A committee made a trial release in epoch 5, worked in epoch 1, and was then idle. After a re-check of the trial, retention pruned epoch 1.

**Cause.** The re-check made epoch 5 the one that was used last. One mark from a clock that was ahead would have done the same.

**Fix.** An epoch stops being the last used one only through a *mark* in a later epoch. A re-check only adds protection.
If the owners' ages of that mark differ by over a minute, the highest counts. Always using the highest was tried, and kept an epoch whose successor's only acceptance came milliseconds later.

**Cost.** One more field in each summary of a scan.

**Tests.** `TestRetentionNeedsAnOldAcceptanceInASuccessor`, `TestOneWrongClockRaisesNoAge`, `recheck_of_trial_prunes_live_epoch.py`.
