# A test of early votes froze a peer that the voter still needed

**Found by** CI's race stage on a busy machine. `TestEmptyDiskVotesDuringItsRefill` held a certificate for 90 s. It repeated in 3 of about 70 runs on starved CPUs.

**Cause.** The test freezes the writes of one of three peers as soon as the refilling node says that it votes early. That node votes on a key only once each peer has sent the key or its highest rounds, and a peer sends nothing behind an unsynced write. The hold was right.

| Experiment, on the fourth release | Result |
|---|---|
| Sleeps of 2.5 to 25 s before the freeze | Passed, so the import's timeout in the log was no cause. |
| The highest rounds are 2 s late | Passed, because the key's copy preceded the peer's write. |
| The key's copy is late too | Hung in 2 of 3 runs. The changed test passed 3 of 3. |

**Fix.** The test first waits until the node has voted on that key, with one signature. Its assertions are unchanged.
