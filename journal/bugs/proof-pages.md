# Pending proofs blocked a recovery

**Found** by two models, which tested capacity and evidence. With 20,000 pending proofs a node peaked at up to 1.4 GiB, and with 80,000 group 0 never recovered
(`capacity/pending_proofs_block_recovery`, `evidence/recovery_resends_all_pending_proofs`).

**Cause.** Every fence reply had all pending proofs, a fence was resent every 100 ms, and a frame above 16 MiB closes its link.

**Fix.** The peer lists its proofs once, after the fence, and returns them in pages of at most 256. The recovering node asks for one page at a time, and its resends slow down.

**Cost.** A round trip per page, and one copy of the list per recovering peer.

**Tests.** `TestRecoveryCopiesPendingProofsInPages`.
