# The evidence stream and its tokens

## Problem

Risk staff had to poll the whole list of proofs. A page token of `ListEvidence` was a count of logged proofs. `restore --all` can shorten
the log and fill the same indexes with other proofs, so a saved count then skipped them without any error.
`TestEvidenceTokensSkipNothingAfterARestore` builds that case: three proofs are lost, and three others take their indexes.

## Tokens

Only the last option was built.

| Option | Why not |
|---|---|
| The count and the ID of group 0's last restore | Every restore would repeat all proofs, also when it changed none. |
| The count and a registry checkpoint | The same for every restore that forks the log, and a token would change with every unrelated entry. |
| The count and the last signer's key | A restore imports proofs in another order, so the last one can match while an earlier one differs. |
| **The count and a hash of all signers before it** | Chosen. It matches exactly when the caller has seen those signers. The hash reads 32 bytes per proof, off the event loop. |

A mismatch returns the first page with `restarted`, not an error. A caller written for the first release knows no error that means
"start again", and a repeated proof is harmless to it. The new response fields are `optional`, because `evidence export` writes
that message, and the first release's `evidence verify` rejects unknown fields.

## The stream

The stream polls `ListEvidence` twice a second. A push from the local log would be up to 500 ms earlier, but a verifier that is cut off would
then look like a mesh without news. Polling makes each heartbeat a majority read, and gives the gateway failover through the same code.
It sends only logged proofs, because an unlogged one has no position that a token could name.

## Wrong guesses

- `qcmesh_votes_total{reason="quorum_lost"}` existed, so the alert seemed to need no code. It was always 0: only the collector, inside the
  client, derived that reason. The owner's vote now has it.
- The first HAProxy test passed with `-n 100`, which hid that the shipped `maxconn 10000` does not start under a limit of 20,000 descriptors.
  Running the documented command found it. The test now passes no limit, and treats warnings as errors.
