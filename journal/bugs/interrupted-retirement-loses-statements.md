# An interruption ended the wait of a retirement

**Found** by a tester, a model, with `evidence/interrupted_retirement_loses_statements.py`. SIGINT during a poll made `topology retire` save the retirement, and its rerun did not wait for the transfer. 7 of 36 later conflicts left no evidence.

**Cause.** A node that missed one poll counted as stopped, and canceled calls missed it too.

**Fix.** No wait of an administrator's command succeeds after its cancellation. A node that has answered the command keeps its last status until it answers again.

**Limit.** A group that answers no request of a run counts as stopped, as the manual says.

**Cost.** If an owner with unsent statements stops during the wait, the command times out and must run again.

**Tests.** `TestCheckThatPassesAfterCancellationEndsTheWaitWithAnError` and `TestRetireKeepsWaitingForNodesThatStopAnswering` failed before the fix.
