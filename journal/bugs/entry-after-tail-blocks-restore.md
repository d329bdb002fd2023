# A registry entry defeats the restore that an unconfirmed tail needs

**Found** by a tester, a model, with `open/entry_after_tail_blocks_restore.py`. It has the faults of [the wrong remedy](tail-remedy-drops-acceptance.md), and group 0 logs one entry before the operator acts.
Group 1 then has a split view, `restore --all` times out, and the remedy for a split view erases the only copy of an acceptance.

**Cause.** That restore works only while group 0's log is a prefix of the abandoned tail, but group 0 keeps serving.

**Not tried.** It needs a way to keep a store's records while its log is replaced, although the abandoned entries may have defined their epochs. The fix that makes the node wait stays:
without it the abandoned entries spread to the whole group, and pending evidence is reported as stored.

The same tester found that the upgrade steps still advised emptying that node. They now refer to its status.

**Fixed later** by [withholding the tail](../decisions/withheld-log-tail.md).
