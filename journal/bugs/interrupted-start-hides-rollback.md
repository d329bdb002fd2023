# Interrupted starts hid a small rollback from the anchor

**Found** by a tester, a model, who read the code. A model then reproduced it in the simulator.

**Symptom.** Every `data/` lacked one acceptance, and the anchors were intact. After starts that ended between their first writes, the group started without the mark.

**Cause.** A start took the log's end as the point where the last incarnation had stopped, but stored that only after the identity and other values. Each interrupted start thus moved it towards the anchor.

**Fix.** The first write of a start stores that point in the disk's [list of stops](booted-backup-passes-anchor.md), and later starts keep it.
A start also ends at a read error before it judges the disk. It used to log "the disk is stale" with incarnation 0, but stored nothing.

**Cost.** Up to 4 KiB more in the first commit of a start. The value is new in format 3 of stored values, and a store without it opens unchanged.

**Test.** `TestInterruptedStartsDoNotHideARollback`.
