# A rolling restart of the witnesses erased their reports

**Found** by a model that tested rollbacks. While a group was down, its witnesses restarted one at a time. It then returned to earlier images, got a false `resume`, and accepted a second digest. Release e26886b held.

**Cause.** Each witness had only the reports that its own process had received, and a stopped group repeats none.

**Fix.** An owner answers each reservation of a recovering peer with the reports that it has, and the peer keeps the higher ones. They stay in memory and travel only over verified links.
Storing them, as e26886b did, takes writes on an idle witness, and [let a rehearsal's disk stop an intact group](../decisions/trusted-owners.md).

**Cost.** One more small message for each reservation.

**What remains.** The reports are lost if all witnesses are down at once, while the group is down too.

**Test.** `rollbacks/loss3_restarted_witnesses_forget.py` and `TestReportsOutlastARollingRestartOfTheWitnesses`.
