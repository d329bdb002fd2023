# A damaged revoked-nodes.json blocked a revocation

**Found** by a tester, a model, with `topology/unreadable_revocation_file_blocks_revocation.py`.

**Cause.** An offline command merges that file's entries, and failed if it could not parse them.

**Fix.** Invalid content counts as a missing file, and is written again from the address book. An I/O error still fails, since the entries may be whole.

**Test.** `TestDamagedRevocationFileBlocksNoReplacement`.
