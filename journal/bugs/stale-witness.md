# A witness with an empty disk hid a rollback

**Found** by a model that ran other testers' leads. With one emptied witness and two late ones, a rolled-back group accepted a second digest (`leads/empty_witness_hides_rollback`).

**Cause.** Any three answers sufficed, whatever the witnesses remembered.

**Fix.** An answer says whether its disk is known stale. A cold start needs three that are not, or all five. [Late reports](late-reports.md) cover a witness that does not know of its loss.

**Cost.** With a stale witness and two that are down, the group before them waits too.

**Tests.** `TestWitnessWithAnEmptyDiskDoesNotCount`.
