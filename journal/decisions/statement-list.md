# One list for the statements without a record

## Problem

They were in a cache of two generations, and some also in a ring of 8,192 certificates, which active owners pushed to each restarted peer. Four scripts and scenarios lost evidence:
[refills outran the push](../bugs/refill-loses-unrecorded-statements.md), [old entries displaced new ones](../bugs/refill-prefers-old-statements.md), one signer could evict all others,
and [a lagging group dropped signers that it did not know](../bugs/lagging-group-drops-outsider-conflict.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Store them as records, in a hash table of fixed size per signer | Recovery and anti-entropy would copy them for free. But retention becomes probabilistic, and every reader of records must learn a second kind. |
| A fixed quota per signer | The old 8,192 for each of 100,000 signers do not fit, and a quota that fits is tiny for a mesh with eleven. |
| One bounded set that evicts the oldest statement of the signer with the most | Chosen. It replaces the cache, the ring and the push. A flood takes from another signer only what exceeds an equal share. |

- **Order.** The set is the best N statements by rank within their signer, so any order of joins gives the same set. That needs the *later* of two owners' first-seen times:
  with the earlier, a statement could fall below one that it has already evicted. A start relies on this, so an eviction writes nothing.
- **Copy.** A recovery pulls from each fenced peer, and waits. A request has 256 bucket fingerprints, so a restart with an equal list copies nothing. The copies from different peers start at different buckets.
- **Unknown keys.** They use the same set with a second capacity, shared among identities. Their ID includes the signature, because a forged one would otherwise hide the authentic one. No signature is checked until its key is registered.
- **Write rate.** Statements beyond 200 certificates a second are now saved late instead of never.
- **Pruned keys.** The retention export has the signatures, and `qcmesh verify` takes its lines.

## Cost

`go test -bench FullList ./internal/protocol/statements`, one run on a loaded machine with a store in memory: 38 µs to add a certificate of seven signatures to a full list, and 0.33 s to load a full one.
The cache that it replaces was not measured. By calculation a full list is about 13 MB on the wire, which a refill now copies before it is ready, and an export's line grows from 600 to 1,700 bytes.
One signer's burst no longer keeps 65,536 statements if many others hold theirs.

## Limit

Any signer can sign unlimited rounds, so a bounded store must drop statements, and nothing but the signer's key can make one again.

**Tests.** `statements/list_test.go`, `statementcopy_test.go`, `TestExportedAcceptanceProvesAConflictWithAPrunedKey`.
