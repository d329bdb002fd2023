# A first read waits for the catch-up after a partition

**Found by** a tester, a model. **Open**; no fix was tried. It is a regression of d9eef6d. With a backlog of 160,000 keys and one or two owners down, `GetRecord` failed for 7 to 20 s while `Verify` accepted.

**Cause.** A read needs a majority that has saved the mark's stamp, and an owner without the mark waits for anti-entropy. It could fetch that one key, as a repair does.

**Test.** `open/reads_after_partition.py` is expected to fail.
