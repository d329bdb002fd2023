# An interrupted revocation made real receipts invalid

**Found** by a tester, a model, with `topology/interrupted_revocation_invalidates_receipts.py`. `identity revoke node-2` was interrupted before it reached a node, and was run again 70 s later.
`receipt verify` then rejected 18 of 30 real receipts from between the two runs.

**Cause.** The first run dated the removal, and the rerun kept that time. The key generation is a reading of the clock, and gave a checker the same time.

**Fix.** Each change of the address book, except a rotation of the authority key, starts by repeating the revocations that await a replacement and that no node has, with a new generation and time. That also covers
`topology activate` and `topology replace` after the interruption. It requires answers from most of group 0 and of the node's group, so a revocation that has taken effect keeps its time.

Two other fixes were rejected by argument. Writing the file only after the publication loses the time if the command is killed between the two, and leaves the generation's. Letting
the recorded time override the generation's would not reach released checkers, and would date the removals in a rewritten file too late.

**Cost.** Up to 0.5 s for each repeated revocation. Until the rerun, the mesh directory's file rejects those receipts.
An interrupted `topology replace` keeps its time, because its new directory can publish the book by itself. That command requires a stopped node, so only a restart of that node gives late votes. Its rerun, and a rotation, [were fixed later](removals-ignore-clock-samples.md).

**Tests.** The script and `TestUnpublishedRevocationIsDatedByTheCommandThatPublishesIt` failed before the fix.
