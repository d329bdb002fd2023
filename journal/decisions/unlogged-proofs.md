# Proofs that are not in the registry log

## Problem

With the registry group down, all five owners of a group held a certificate because of gossiped proofs. One of them restarted, coordinated, and
accepted it. Two causes met: only a node that had found a proof itself saved it, and an owner endorsed on the coordinator's proofs alone.

## Decision

- Every node saves each proof that it learns, and a recovery copies its peers' unlogged proofs. That is one small write per node and equivocator.
- An owner applies its own proofs, and returns those that the coordinator lacks. Withholding the endorsement without them would make the
  coordinator repeat the merge until gossip arrived.

Either change alone fixes the case above. Saving alone still accepts at a coordinator that gossip has not reached, and applying
alone still accepts after a restart of the whole group, so there is a scenario and a mutant for each.

Pending evidence still has no real-time promise: a majority that has not heard of a proof accepts.
