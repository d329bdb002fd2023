# A forwarding verifier raises a false rollback alarm (open)

**Found** by a tester of clients, a model, with `open/forwarder_raises_false_rollback_alarm.py`. A verifier forwarded one request to a group. After nine cold starts and a refill of that group, it held the group's keys for all of its callers.

**Cause.** A forwarder runs the client's audit. Owners list eight cold starts, and refilled ones cannot confirm a vote from before those. The audit then holds, as for [old votes](old-votes-cause-false-alarm.md).

**Not fixed.** Passing an audit that no owner can confirm would hide a real rollback with the same restarts. Only the manual's remedy, a restart of that verifier, is new.
