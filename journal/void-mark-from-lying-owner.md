# A lying owner can void a real acceptance (open lead)

**Found by** a tester of verdicts, which is a model, by reading. It needs a modified verifier, was not reproduced, and has no test.

**Effect.** One lying owner can remove an acceptance from every owner's `possiblyAcceptedDigests`, from `evidence exposure` and from exports. Before void marks, it could only omit its own mark. Statements remain.

**Cause.** Anti-entropy and reads join a void mark without proof that a majority lacked it.

**Not fixed.** A fix needs signed replies to a dispute, stored with the mark. P9 does not cover this case, and "Lying verifiers" in `docs/guarantees.md` now says so.
