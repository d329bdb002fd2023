# Review of the tests that the anchor redesign replaced

## Problem

The redesign deleted the audits, the stored reports and `anchor.bin`, and with them over 150 tests. A replacement must be as strict, and someone who did not write it must check that.

The reviewer is a model that wrote none of the changes. It read the diff from e26886b of the changed Go tests, the simulator, `chaos`, `test/audit` and most of the changed scripts.
It read the deleted unit tests of deleted mechanisms, and most new test files, only by name. Where a test looked weaker, it ran the old form on the new code.

## Weaker tests that hid a bug

| Test | How it was weaker | Bug | Fix |
|---|---|---|---|
| `TestAnchorRevealsMemorySnapshot`, and the simulator's fault with a retained anchor | They were deleted, and their scenario had become a limit. | One owner of five returned to a checkpoint of its memory beside its true journal. `GetRecord` then listed no digest for an accepted key, in 3 of 3 runs; e26886b was right in 2 of 2. It had compared its anchor before each batch, and the journal was compared only before a commit and every 2 s. | A mapped commit counter. `recovery/checkpoint_behind_its_journal.py` |
| `TestCopyOfStatementsFitsASlowLink`, `statement_copy_fills_slow_link.py` | The first allowed 256 statements instead of 14, and any number of duplicates. The second restarted a node that had nothing to copy. | The first pages were resent every 250 ms until they exceeded the copy's timeout, so the node never recovered. | The pages start at 16 statements, and double. |

| Time until the node is ready | e26886b | Before the fix | After |
|---|---|---|---|
| 500 kbit/s, 500 certificates that it missed while it was down | 0.6 s | Not in 75 s | 14.1 s |
| The same, on an empty disk | 0.8 s | Not in 75 s | 14.7 s |
| 2 Mbit/s, 1,500 certificates, on an empty disk | Not run | 12.5 s | 11.6 s |

Each figure is one run on a loaded machine. e26886b is faster because it copied after the recovery, which let refills lose statements.

## Weaker tests whose strict form passes

| Test | Now |
|---|---|
| `TestLaggingAnchorsOfAnEarlierReleaseNeedNoRestore` was deleted, although the upgrade still has its code. | It is back. `storage/lagging_anchor_before_upgrade.py` has the refills, on real data. |
| `TestAnchorsRevealRollbackToATestedBackup` booted the backup at most 10 times. | It also boots it 260 times. |
| `TestBackupWithMoreBootsNeedsNoRestore` emptied the disk on undeclared anchors. | It needs no operator. |
| Three upgrade tests ran `resume` at their second start too. | That start is unattended. |
| `test/sequences` passed `--confirm-log` to every restore after its first old journal. | Only the next restore gets it. |
| Random schedules resumed no snapshot in a group of two. | They do. |
| `waitUntilHeld` returned although no packet was held. | It fails. |
| Random schedules without a restore allow two stale disks of six and none of two, instead of three and one. | `bound_test.go` has the cases that must recover. |

The new bound follows from rule 2. With the old one, 600 schedules in groups of six and 600 in groups of two broke no safety property.
98 and 284 of them did not settle, or asked for a restore. Most of those named `restore` or `resume`; the others were not traced.

## Wrong guesses

| Suspected change | Why it stays |
|---|---|
| `TestCopyIncludesRecordsOfUnknownEpoch` restarts two nodes in turn, instead of together. | The old form passes, but no longer detects its mutant. |
| `TestFenceThatOnlyRecoveringPeerHoldsDoesNotBlockIt` no longer waits for the fenced node. | Its peer now recovers without it. |
| `TestBootedBackupThatRecoversLastNeedsNoRestore` no longer requires the fence at the stale peer. | A recovery does not fence a stale owner if the others suffice. |
| Old anchors of a884166 force a restore after a refill of every disk. | They do under e26886b too. |

The other holds and flags that tests gained follow from the design: a lost or old journal is stale, an upgrade needs `resume`, and an update that the journal lacks needs `--confirm-log`.
Most tests of the gateway and of floods now run only in groups of six.

## Product changes outside the model

| Bug | Test, which failed before its fix |
|---|---|
| A collector's request ID lacked the time. A reverted forwarder or client counted delayed votes on the same certificate, which may precede a quarantine. | `TestRevertedCollectorCountsNoVoteOnAnEarlierCallForTheSameCertificate` |
| An owner confirmed a transfer without a write if its limiter had delayed the same statement. The sender then forgot it. | `TestTransferSavesAStatementThatTheLimiterHasDelayed` |
| A start on another mesh's anchor directory moved `received-updates/` there before it was refused. | `TestStartOnTheAnchorDirectoryOfAnotherMeshMovesNoReceivedUpdate` |

Reading found nothing in the undo log, the disputes, the traversal off the event loop or the restore's changes.
A textual comparison with e26886b found no removed flag, JSON field, metric or exported Go declaration.

Three cases have a better solution than today's:

| Case | Better solution | Shown by |
|---|---|---|
| A removal time is the administrator's clock, and a vote's time is its node's. If they differ by over a minute, earlier real receipts become invalid, and no later command corrects the file. | Record the later of that clock and the removed node's, if it answers. | The early removal in `TestReplacedMachinesThatKeepRunningSignNoValidReceipt` |
| A whole virtual machine of a group of five returns to a snapshot with no signal, and its journal stays. | A read of the journal from the device before each answer would reveal it. That is a cost, not an impossibility. | `TestLimitOneSilentOwnerOfFiveGivesASecondDigest` keeps the journal. |
| All owners of a group other than 0 have the same abandoned tail, and append it. | They could wait for group 0's log. | Reading only |

## Second review: the changes after c936f9a7

Another model that wrote none of these changes compared every Go test function with its form at c936f9a7, after it had removed the receivers that the splits renamed.
It also read the changes to the mutants, the simulator and `test/audit`. The same comparison of the product's functions found no lost or shared state in the splits.

| Test | Change | Verdict |
|---|---|---|
| `TestCertificatesExpireOnOpenConnectionsUnlessRenewed` | After a failure in a slow round of calls, it repeated with twice the validity. | **Weaker.** A renewal that made a call time out was itself a slow round, and got three more tries. Now only a slow control client excuses a failure. |
| Audit check `evidenceList` | A signer's proof may change across a restore of the whole mesh whose backup precedes the quarantine. | Looser, and right: the API allows that after `restarted`. The signer must still have a stored proof, and a new mutation covers every other change. |
| Audit check `input` | A malformed request may get the error of a refused connection. | Looser, and right: the request is never read. A new mutation covers any other `unavailable`. |
| `TestOwnersCheckFewPrecheckedCertificatesAndCopyNone` | It reads the clocks before it dates the epoch. | Same limits. Its excuse now covers exactly the time in which a new minute causes a check. |
| `TestForgeriesOnNewRoundsStopBeingStored` | The restart's clock is never the later one. | As strict for what it states. A later clock rightly ends a forger's day. |
| `TestFenceOutlastsTheReturnOfTheRightDataDirectory` | Only one owner's fences arrive. | Stricter: every seed now has the fence that it checks. |
| `TestRoundBoundsHaveEveryKey`, `TestRoundBoundsListEnormousRoundsAsOutliers` | They became tests of the store's rounds and of the replica's bounds. | Stricter: exact rounds, also during a flush and in an unconverted store. Two adjacent enormous rounds are no outliers any more, by design. |
| `TestPeerIsSilentOnlyAfterAVote` | Deleted with its detector. | `TestVotesNameExactlyThePeersThatAreLost` has both of its cases, on real votes. |
| `TestHeldForgeriesPauseOnlyTheirIdentity`, `TestFullWindowSendsTheNewestCallNext`, `TestEarlyPingsPauseUntilAFirstVoteIsOnTime`, `TestSlowOwnersGetNoMorePings` | They follow intended changes. | As strict: each keeps exact expectations, on both sides of the new rule. |
| `TestEachCallOfABurstStartsOnceWithItsOwnResult`, `TestMarksAreJoinedInMemoryAndAcrossFiles`, the tests that run the manual's commands, and those that name a split type | Setup only | As strict |
| The simulator's liars | A forged vote states the initial group size. | Stricter: clients had discarded the old forgery in a grown group. |
| The upgrade tests' `requireRecords` | Each read has its own timeout. | As strict: the assertions and the allowance for retries stay, and a read that hangs still fails. |
| The simulator's `applyUpdate` | It also asks again after a hypervisor's signal. | Still narrower than at c936f9a7, where any new incarnation sufficed. |
| The simulator's `canBecomeStale` | A copy of an added owner limits the stale disks, like that of any other. | Fewer faults, and right: the fault model has that rule. |
| The simulator's restore after a retirement | The production command replaces its restatement. | Stricter in what it runs, but **fewer seeds**: about four by default, and no coverage mark shows that one ran. |
| `TestOnlyALargeHeapThatAllocatesSlowlyIsCollectedEarly`, and the tests of background processors and read intervals | They follow changed constants. | As strict |
| Mutants of moved code | Rewritten | Each makes the same change as before. The one of the deleted limit on rounds gave way to three. |

| Bug that reading found | Test, which failed before its fix |
|---|---|
| Three liars of six still deceived a client with a certificate from after the growth, if its program built its own `Config`, replaced the CA pool or used `WithIdentity`. | `TestIdentityFromAfterTheGrowthCountsNoThreeOfFive` |
| After a site's return, one false vote held each call for up to 40 s, because the client failed the attempt without asking the owners whose redials it had deferred. | `TestSkippedOwnersAreAskedWhenTheOthersDisagree` |
| An owner that lagged a prune made `acceptances` report its period as complete. | `TestOwnerThatLagsAPruneDoesNotMakeItsPeriodComplete` |
