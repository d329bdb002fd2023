# Long simulation runs, and a review of changed fault tests

Direct votes, anchors, snapshots and retirement changed the protocol, and their authors changed some fault tests with it. A reviewer who wrote
none of that code ran the simulator on new seeds, and compared each changed test with its form in the first release.

## Random schedules

| Commit | Seeds | Failures |
|---|---|---|
| 1312603 | 100000 to 169999 | 144342 |
| fcc06f8 | 200000 to 229999 | None |
| 21f066a | 300000 to 404999 | None |
| e667f71 | 420000 to 524999 | 427833 |
| aac79bb, after both changes | 600000 to 769999 | None |
| d61a437 | 800000 to 894999 | None |

The directed scenarios normally run on three seeds. They also ran on 147 others before the changes below, and passed on 393 more after them.

| Finding | Found by | Cause | Change |
|---|---|---|---|
| A client never found a group whose owners had all moved. | Seed 427833 | It read addresses only from the last three verifiers that had answered. Those belonged to a retired group that still ran with an old address book, and an answer is no failure. | After an attempt without a majority, the read goes to another verifier. A scenario and a mutant cover it. |
| A call ended with `no_majority` after several `rollback_detected`. | Two of the directed scenarios, each on 1 of 147 further seeds | The deadline fell inside a retry that had some of its votes. | Such a retry keeps the earlier hold. |
| A refusal in a compacted epoch had weight 3 after a stored late parent had made it 2. | Seed 144342 | No barrier waits for the owners of an epoch that accepts nothing. | The checker was changed; see below. |
| The mutant whose restore does not raise incarnations no longer counted as caught. | The mutant run | It now causes a false snapshot alarm, which the simulator reported as a lack of progress. | A false alarm is a safety violation. |

For a lookup after a failure, forgetting the recent verifiers would have been one line. It would also have given every lookup for
a healthy group new handshakes during another group's outage.

### The weight in a compacted epoch

P3 is about acceptances, and P4 about verifiers with the same evidence, so no promise was broken. The checker asked for more: every stored fact in every answer.

| Option | Verdict |
|---|---|
| Barriers also wait for the groups that answer for compacted epochs | Rejected by reasoning. All evidence would wait for up to 48 more groups, and an epoch's former owners could still answer until they learn of the compaction. |
| Such a refusal first reads the log size at group 0 | Rejected by reasoning. A known committee would then depend on group 0. |
| The checker requires the facts stored before the compaction, and all facts once every disk has the whole log | Chosen, and stated in the guarantees. The three compaction mutants are still caught. |

### Speed

A core runs about 35 schedules a second. The profile is flat: allocation takes 27%, decoding 14%, encoding 8%, and the checker's test for a settled mesh 4%.
No cheap change would have gained much, so none was made.

All 121 mutants were caught at 80f7f6f. The run took 3 min 47 s with `GOMAXPROCS=20` on a machine with a load average near 100, and 47 minutes of CPU time.

## Votes before fsync in chaos

A kill loses a write only while a slow disk delays it, and a cold start copies from every owner, so all five must lose the same vote.
The power loss also came once in 26 faults, sometimes just as its stage ended, or while its group had no majority.

| Power loss | Runs that caught a vote before fsync |
|---|---|
| Slow disks, then a kill | 4 of 8 |
| Slow disks, then no write at all for 400 ms, then a kill | 2 of 3 |
| The same, and each stage begins with the stall and the kill | 8 of 8, one of them only as a lack of progress |

The last form also caught a coordinated acknowledgement before fsync in 4 of 4 runs; the first release recorded 3 of 4. Such a run takes about five
minutes with direct votes, because some requests stay undecided until their timeouts. The unchanged server passed 19 of 20 seeds. In seed 31 a node
that was started right after a kill could not lock its anchor.

## Changed tests

| Test | Verdict |
|---|---|
| P2 in the simulator | Stricter: it counts the owners whose votes for this very request reached the client. The mutant with one vote too few violates it. |
| P2 in chaos and the history checker | As strict. A direct client is held to its own links, and a named verifier no longer gets credit for forwarding. That mutant failed 4 of 4 runs, three of them on P2. |
| The short chaos test counts decided certificates | As strict, because the checker rejects each refusal that no recorded seal or proof justifies. |
| `load` allows `sealed` after a restore | Wider by necessity: a restore also seals an epoch's keys in intact groups, whose history is complete. It still needs one answer with `historyIncomplete`, and now checks those answers' weights. Chaos records its seals and has no such allowance. |
| Sealed contested keys need no evidence | **Weaker, repaired.** Any seal excused the key, even a restore long after the conflict. Now it must precede the decision of one digest. |
| Either copy of a duplicated node may exit | Needed, since either may supersede the other. But **any exit status passed; repaired**: 78 for a copy or a revoked node, and 2 for a wrong disk. |
| The simulator repairs a split address when faults stop | **Weaker, repaired** by a scenario with ten lasting splits: one copy stays active, and nobody restarts. |
| The simulator switches off surplus copies | As strict as possible: only a copy that no message can reach. |
| The process tests and the assertion about superseded copies | As strict under the new rule: status 78, a restart that exits again, and a surviving copy that refuses the conflict. |
| `TestRestoreOfTheWholeMesh…` | Stricter: one pass with anchors must hold, and one without is the old test. |
| `TestOpenStreamsOfAnIdentityAreLimited` | As strict: the rejected stream is on a second connection. |
| `TestEveryNodeRejectsInvalidEvidence` | As strict: it waits 30 ms for an error, and the import's timeout is 10 s. It fails if the import ignores the check. |
| `TestPruneFreesDisk…` | Its limits are those of the first release, and it passes. |
| `TestLockDirectoryWaitsForDirectWrite`, removed | **Nothing tested the rule that replaced the lock; repaired** by a test of a late write. It fails if the journal's name is reused. |
| `verifyPrefix`, and the test segment sizes | As strict. The copy stops a lookup from overwriting the expected value, and the crash test still requires every kind of operation, now also the journal's. |

## The final runs, at 5fa9322

Seeds 1,000,000 to 2,007,999 had one failure, 1766068. A crashed process's delayed packet brought the only copy of a proof between the two answers
that the P4 check compares, so their evidence differed. The check now repeats the comparison in that case alone, and the seed passes.

Chaos seeds 1 to 50 had no violation. A first attempt failed for most seeds with "address already in use". The probable cause is that those
machines take ephemeral ports from the range in which the test tools reserve theirs. The seeds passed in a network namespace of their own.
