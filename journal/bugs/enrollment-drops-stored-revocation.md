# An enrollment dropped the revocations of a divergent book

**Found** by a tester, a model, with `topology/enrollment_drops_stored_revocation.py`.

**Cause.** An enrollment begins a generation from its own book, and nodes clear their stored revocations at a new generation.

**Fix.** It fails while a node reports a revocation that its book lacks, until the revoked node is replaced. Taking reports unasked would let one liar revoke any node.

**Cost.** A lying node blocks an enrollment until it is stopped.

**Test.** `TestDivergentRevocationBlocksAnEnrollment`.
