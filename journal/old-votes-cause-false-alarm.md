# Old votes cause a false rollback alarm (open)

**Found** by a tester, a model, as a regression of 0eca0ff. Two owners had restarted 33 times since their last deciding vote for a gateway. After 33 restarts of one more, the gateway held on an intact group.

**Cause.** The client remembers each owner's last vote, however old, and an owner confirms nothing if it lacks a majority of those incarnations. The rule stays, because it prevents a second digest.

**Test.** `open/old_votes_cause_false_alarm.py`, expected to fail.
