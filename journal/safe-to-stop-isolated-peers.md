# `--safe-to-stop` counted peers that were cut off

**Found by** the tester "topology", a model (HANG-10).

**Symptom.** The permitted restart stopped the group.

**Cause.** The command read only `ready`.

**Fix.** A status lists the peers whose messages are overdue. The check needs a recovery quorum in which every two nodes exchange messages, and `status` does not count an isolated node.

**Limit.** A cut shows after about 10 s in a group of five.

**Cost.** None.

**Tests.** `TestOwnersThatAreCutOffDoNotCount`.
