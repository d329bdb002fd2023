# `--safe-to-stop` counted peers that were cut off

**Found by** the tester "topology", a model (HANG-10).

**Symptom.** The permitted restart stopped the group.

**Cause.** The command read only `ready`.

**Fix.** A status lists the peers whose messages are overdue. The check needs a recovery quorum in which every two nodes exchange messages, and `status` does not count an isolated node.

A cut then still took 10 s to show (`topology/safe_to_stop_after_recent_partition.py`). `--safe-to-stop` now makes each owner probe its peers, and counts only messages that arrive after the request.

**Cost.** The check takes 2 s if an owner is down or cut off.

**Tests.** `TestOwnersThatAreCutOffDoNotCount`, `TestProbeNamesPeersThatHaveJustStopped`.
