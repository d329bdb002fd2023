# An enrollment drops the revocations of a divergent book

**Found** by a tester, a model, with `open/enrollment_drops_stored_revocation.py`.

**Cause.** An enrollment begins a generation from its own book, and nodes clear their stored revocations at a new generation.

**Open.** No fix was attempted, for lack of time. It should keep the reported revocations, as a rotation does with `buildReportedBook`.
