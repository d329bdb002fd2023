# A power loss erased the evidence of a rollback

**Found** by a model that tested the documented limits. After a power loss and a rollback of `data/` alone, a mesh accepted a second digest (`documented/power_loss_then_data_rollback`).

**Cause.** The anchor was written through a mapping and never synced, so it could lag by the 30 s of the kernel's writeback.

**Fix.** Each commit is followed by a `pwrite` and an `fdatasync` of the anchor, off the event loop, and only then by its acknowledgements. One anchor write covers all commits that ended
meanwhile. A sync in the background would leave a window. A sync in parallel with the commit could put the anchor ahead of an intact disk, so that a plain power loss would force a restore.

**Cost.** A second sync in the latency of every decision: 0.4 ms in one run of `BenchmarkWrite` on a busy virtual machine.

**Tests.** `TestWriteReturnsAfterTheSync`, and the mutant "an anchor written after the acknowledgements".
