# The record of a cold start omitted disks

**Found** by a model whose new test of the [client's alarm](rollback-alarm-cleared.md) failed at one owner in three.

**Symptom.** After a start of five nodes, one owner remembered five disks, another four, and a third three. [Late reports](late-reports.md) about an omitted disk do not count, so a rollback could stay unnoticed.

**Cause.** A peer counted as active if its state had its own fence. But a recovering node joins its peers' states, and so learns its own fence early.

**Fix.** The fence's reply says whether its sender is active. That is part of `qcmesh-peer/6`.

**Test.** `TestEveryOwnerRecordsAllDisksOfAColdStart`.
