# A full volume blocked the prune that would free it

**Found by** a tester, a model, with `storage/full_node_volume_blocks_prune.py`.

**Symptom.** The volume of `data/` and `received-updates/` filled at a majority of group 0 without traffic. No prune was stored, and the nodes kept `RESERVE`.

**Cause.** An acceptor archives an entry before it votes. Only the store's errors released the reserve.

**Fix.** The archive's errors release it too, and the proposer's resend repeats the write.

**Test.** `TestFullArchiveReleasesTheReserve`.
