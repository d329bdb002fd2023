# Concurrent commands lost signatures, proofs and receipts

**Found by** the testers "connectors" and "reports", which are models (ANSWER-7).

**Symptom.** Ten cosigners exited 0, and 3 to 6 of 11 signatures remained. Two exports lost a proof, and one receipt replaced another.

**Cause.** Each command decided for itself whether to lock. `sign` did so only if two paths had the same text, an export locked a link's directory instead of its target's, and `verify` took no lock.

**Fix.** `outputfile.Format.Write` resolves the target, also through a dangling link, and always holds its lock from the check of the old content to the rename. Callers read the old content inside it. The lock is a hidden file that is removed afterwards. A lock of the directory would have made every receipt wait for unrelated writers and for `flock DIRECTORY`, and NFS does not support it.

**Cost.** One more file is created and removed for each output. A killed command can leave it behind, and the next one reuses it. NFS was not tested.

**Tests.** `TestConcurrentWritesLoseNoChange`, `TestConcurrentWritesReplaceNoUnrecognizedFile`.
