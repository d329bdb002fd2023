# After a power loss, a restore disputes its own replay

**Found** by a tester, a model, with `open/power_loss_disputes_own_replay.py`, and in 3 of 31 power losses at a random time of the replay.

**Cause.** The replay sends updates that it has not journaled. If only one owner has saved one, it looks like [a rehearsal's file](rehearsed-update-file-becomes-real.md).

**Not fixed.** The rerun fails without a change, and its error now names this cause beside `--confirm-log`. Journaling the replay first was not tried.

**Changed later:** [a restore replays only what is known to be real](../decisions/restore-replays-only-known-facts.md).
