# Statements are lost on their way to a key's new group

**Found by** a tester, a model. **Open**; no fix was tried. After 4,000 certificates of compacted epochs, 12 of 24 later conflicts left no evidence.

**Causes.** `topology retire` does not wait for the transfer in `coordinator/transfer.go`. And a receiver confirms statements that its save rate keeps only in memory, so its restart loses them.

**Test.** `open/moved_statements.py` is expected to fail, by default for the first cause and with `MODE=restart` for the second.
