# A lying owner could void a real acceptance

**Found by** a tester of verdicts, which is a model, by reading. It needs a modified verifier, and was reproduced in the simulator.

**Effect.** One lying owner can remove an acceptance from every owner's `possiblyAcceptedDigests`, from `evidence exposure` and from exports. Before void marks, it could only omit its own mark. Statements remain.

**Cause.** Anti-entropy and reads join a void mark without proof that a majority lacked it.

**Fix.** No join takes a void mark. An owner that sees one at a peer reads the key at all owners, and makes its own mark void only on W replies of its own read. Signed replies were the other option: they
would grow the record and prove no more. A liar can still hide an acceptance that only two honest owners endorsed, if the other two first saw it after they refused it. Its endorsers and those W
replies then share only the liar, which is the limit that P1 has too. The disks equal those of two lagging owners and an honest third.

**Cost.** Each owner with the mark makes one read of the group.

**Tests.** `TestLiarCannotVoidAnAcceptanceAtOtherOwners`, `TestJoinIgnoresVoidMarks`.
