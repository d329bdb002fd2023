# Details that can differ between answers

**Found by** the tester "documented", a model, by reading (ANSWER-9).

**Symptom.** A changed default stripe count would have moved existing keys, and no test would have failed. In a compacted epoch, a refusal's weight can differ between
verifiers until gossip arrives. A mark's time and client can differ between reads while an owner is down.

**Cause.** The log omits the default. No barrier waits for the groups that answer compacted epochs. Each owner stamps a mark itself.

**Fix.** A test pins the default as part of the log format. The other two remain, and change no verdict. These options were considered, and none was built:

| Option | Why not |
|---|---|
| A compacted epoch's refusal describes no signer | The API promises one status per signature. |
| It follows a majority read of the registry | Known committees must not wait for group 0. |
| Anti-entropy copies the earliest stamp | It rewrites nearly every record, and reads still differ until it has run. |
| A read waits for all owners | One failed owner would stop all reads. |

**Cost.** None.

**Tests.** `TestDefaultStripeCountIsThatOfReleasedLogs`.
