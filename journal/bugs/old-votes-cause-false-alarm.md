# Old votes cause a false rollback alarm (open)

**Found** by a tester, a model, as a regression of 0eca0ff. Two owners had restarted 33 times since their last deciding vote for a gateway. After 33 restarts of one more, the gateway held on an intact group.

**Cause.** The client remembers each owner's last vote, however old, and an owner confirms nothing if it lacks a majority of those incarnations. The rule stays, because it prevents a second digest.

**Rejected without building them.** Counting only the last verdict's voters hides a rollback whose erased incarnations voted in an earlier verdict. Replacing an old vote with the owner's latest fenced
incarnation makes an intact disk look stale if that recovery never ended.

Since [one restart makes an audit due](partial-cold-start-skips-audit.md), the alarm no longer needs two further restarts.

**Test.** `open/old_votes_cause_false_alarm.py`, expected to fail.
