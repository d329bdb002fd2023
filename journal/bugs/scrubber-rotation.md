# The scrubber skipped files of a growing store

**Found** by a model that followed other testers' leads: two of five growing stores never had 2 and 3 of their 10 old files read, in over 20 scrubs.

**Cause.** The scrubber took a large counter modulo the number of files, so each new file moved it. It also discarded damage that it had found if the manifest had changed meanwhile.

**Fix.** A pass has a fixed list of names. A result is discarded only if that file is no longer listed.

**Test.** `TestScrubberVisitsEveryFileOfAGrowingStore`. It calls the new type, so it was seen to fail with the old choice of file put into that type.
