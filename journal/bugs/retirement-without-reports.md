# A retirement handed over no report of a node that had just started

**Found** by `TestRestoreFromBeforeTheDrainDoesNotNeedTheRetiredGroup`, which failed in 4 of 10 and 17 of 20 runs once the machine was idle, and in none of 10 at a884166. The rolled-back group became ready.

**Cause.** `topology retire` accepts a ready majority of a group in place of its stopped witnesses, but a status listed only the reports that the node had received.
A node's first report waits for its witnesses after a new peer connection. The logs show that most nodes had no report in the address book. Why that became more likely was not
traced; the check of a link's address makes connections complete later.

**Fix.** An active node's status also lists its own incarnation and last reported position.

**Test.** The same test, unchanged.
