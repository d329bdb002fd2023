# A moved store was not durable

**Found** by a model that tested reported faults of other systems. After `mv` of each `data/` to a new volume, a power loss left the sealed segments and
runs with 0 bytes, and 50 of 50 checked acceptances had no mark.

**Cause.** `Open` synced only the active segment, the journals and the manifest.

**Fix.** `Open` syncs every listed file. That costs one `fdatasync` per file and start. One `syncfs` was rejected, because it would wait for every other
writer on the volume.

**Test.** `TestOpenMakesACopiedStoreDurable`, and `reports/moved_store_is_not_synced.py`.
