# Retention pruned live epochs

**Found by** testers and reviewers (models), on real processes.

| How it showed | Cause | Reproduction |
|---|---|---|
| Epochs that were seconds old were pruned. | Ages came from the journal's file times and the administrator's clock. | `retention_wrong_file_times.sh`, `retention_clock_ahead.sh` |
| An idle committee lost 11 of 12 epochs that were registered ahead. | A registration counted as a supersession. | `leads/retention_seals_current_epoch.py` |
| An epoch was pruned a moment after its successor was registered. | A sealed epoch 999 counted as its successor. | `leads/sealed_mistake_shortens_retention.py` |
| Epoch 200 was pruned while epoch 101 was in use. | Only expired epochs were checked for use. | `leads/retention_prunes_epochs_after_used_one.py` |
| `6m` pruned an epoch of one day. | The unit means minutes. | `retention_age_in_months.sh` |

**Fix.** An epoch is superseded from the first acceptance in a successor, because no registration time can tell an idle committee's live
epoch from a finished one. Each owner's times are measured against its own clock, and the lowest age in a group counts. Three more rules cover
a successor that was used by mistake or in a trial, and an interim epoch:

- The epoch that a committee used last is in use, however long ago that was.
- A sealed epoch succeeds no open one, and none at all if a lower number was registered after it.
- An epoch is no older than the first acceptance in itself or in any later registration.

An age in `m` alone is an error.

**Cost.** A committee that accepts nothing keeps its epochs until an operator prunes them, as does an open epoch whose used successors are sealed.
The scan now reads the records of all unpruned epochs of committees with a superseded one, not only those of expired epochs. That was not timed on a large store.

**What remains.** A copied mark keeps its writer's time. If every owner has a mark of the successor from a node whose clock was far behind,
the successor looks older than it is. The superseded epoch must still have been idle for the whole age.

**Tests.** `TestRetentionNeedsAnOldAcceptanceInASuccessor`, `TestOneWrongClockRaisesNoAge`, `TestPruneTrustsNoFileTimeAndNoAmbiguousAge`.
