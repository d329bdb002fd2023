# An owner that stayed active confirmed a client's lost votes

**Found** by a tester (a model), with `clients/active_owner_confirms_lost_votes.py`. Two owners were cut off, the other three accepted a certificate and returned to older images, and the same gateway accepted a second digest.

**Cause.** Only a recovery records or copies a cold start. The two owners answered its fences but never learned of it, and one confirming owner sufficed for the audit.

**Fix.** The client takes the checkpoint and the positions as confirmed only by an owner whose incarnation has changed since its last verdict. That owner's recovery met a member of every earlier cold start, and copied the log
of a voter. An audit is due only after a majority has restarted, so the deciding owners always include one. A veto by any owner was rejected: it needs a new reply, and a wait for every deciding owner.

**Regression.** 4 of 10,000 random schedules then raised a false alarm: votes that preceded the last verdict made an audit due, and no owner could confirm it. Such an attempt now fails like one without a majority (`TestAuditAfterOutdatedVotesRaisesNoAlarm`).

**Cost.** None in formats. If the only restarted deciding owner lies, the client holds.

**Test.** `TestOwnerThatStayedActiveConfirmsNoLostVote` failed before the fix.
