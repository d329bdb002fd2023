# A lone mark is listed while two other owners are unreachable (a limit)

**Found by** a tester of the core, which is a model, and by a checker of random histories.

**Symptom.** Owner E lags and endorses a certificate of known clones. While A and B are unreachable, C, D and E refuse it as `QUORUM_LOST` and list it. After the partition they do not.

**Cause.** A digest is listed unless a majority lacks its mark, and only C and D can say so.

**No fix is possible.** In a second history, A, B and E accept the certificate by direct votes just before the clones are declared, and C and D miss that request. C, D and E then have the same data as in the first: E's mark
has the same log size in both, and only clocks could order it against the declaration. That history must list the digest, because money may have moved. A hold instead of the refusal would stop such keys whenever two owners are down.

The script's request is coordinated by E, which knows that it got no majority. A coordinator could thus write its own mark last. That was not built: every coordinated
acceptance would take two commits in sequence, and direct votes, the default, would be unchanged.

**Narrowed.** A refusal waits 500 ms instead of 100 for a slow owner. A dispute no longer ends after 10 minutes or at a restart, so the mark becomes void when A or B returns.

**Test.** `TestDigestIsListedWhileNoMajorityCanRuleItOut` runs both histories.
