# A clock step paused an identity for an hour

**Found** by a tester, a model. After the verifiers' clocks were set back, a service that had once been throttled got no answer.

**Cause.** The end of a pause, and the time of the last activity, were stored as Unix time.

**Fix.** Both are offsets on the monotonic clock.

**Cost.** None.

**Test.** `TestPauseEndsByTheMonotonicClock`, and `clock_step_back_blocks_identity.py`.
