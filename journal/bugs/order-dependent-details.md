# Details that can differ between answers

**Found by** the tester "documented", a model, by reading (ANSWER-9).

**Symptom.** A changed default stripe count would have moved existing keys, and no test would have failed. In a compacted epoch, a refusal's weight can differ between
verifiers until gossip arrives. A mark's time and client can differ between reads while an owner is down.

**Cause.** The log omits the default. No barrier waits for the groups that answer compacted epochs. Each owner stamps a mark itself.

**Fix.** A test pins the default as part of the log format.

A read now has a majority save the stamp that it returns, as a read of a replicated register does, and anti-entropy spreads that one. No later read names a later endorsement, whichever owners are down or refilled.
The stamp is separate from an owner's own, because retention and `evidence exposure` must still find the latest. Copying the earliest stamp of every record would rewrite nearly all of them.
Only owners that have saved the stamp count: see [read-stamp-saved-by-one-owner.md](read-stamp-saved-by-one-owner.md).

**Not fixable: an earlier endorser that the first read missed.** `GetRecord` promises the earliest endorsement, the same at every read, with a minority down. Let E be cut off, endorse a certificate alone, and let the others
accept it later. They hold the same data as if E had never seen it, so a read must name their stamp or fail. Once E returns, a read that repeats that stamp is not the earliest, and one that names E's has changed.
The stamp moves earlier, because an investigator needs the first request, and failing would stop all reads while one owner is down.

**Not fixable: the weight in a compacted epoch.** A group that is cut off while a fact becomes stored cannot know that fact. Its answer can reflect it only in one of these ways, and each breaks a promise
for a number that decides nothing, since the refusal is `SEALED` with any weight. Without a partition, the window is one round of gossip.

| Option | What it breaks |
|---|---|
| Each fact about a former member waits for the groups that answer compacted epochs | A quarantine, which does protect money, would stay pending while any of up to 48 unaffected groups is down. |
| The refusal follows a majority read of the registry | Groups decide known committees without group 0. A final refusal would become a hold. |
| The refusal describes no signer, or ignores facts after the compaction | The API has one status per signature, and a quarantined signer must not show as counted. |

**Cost.** The first read of a record takes a second round trip, and rewrites the record at each owner. Stored values have format 3, and the peer protocol is `qcmesh-peer/6`.

**Tests.** `TestDefaultStripeCountIsThatOfReleasedLogs`, `TestMarkOfAReadOutlivesItsOwner`, `evidence/mark_client_differs_between_reads.py`. The two limits are in
`TestGroupThatIsCutOffRefusesACompactedEpochAndLaterAgreesOnTheWeight` and `TestTimeOfAMarkOnlyMovesToAnEarlierEndorsement`.
