# Nodes that a rehearsal added stopped the real mesh

**Found by** a tester, a model, with `topology/rehearsed_group_holds_mesh.py`. The fix for [stray copies](stray-copy-changes-registry.md) caused it.

**Symptom.** Three new nodes of a rehearsed `topology add` started beside the real mesh, and all five real nodes held.

**Cause.** Any message from a majority of a group beyond the address book counted as a sign of forgotten witnesses.

**Fix.** A link whose latest gossip announced an empty registry log is no such sign: its sender knows no committee and no activation of its group. An added
node with an empty log sends that gossip to group 0 before each witness query. Every other link still counts from its first message, and one such
owner in a running majority is enough for the hold.

**Cost.** One more message to each registry owner per recovery resend, until the node has an entry. If that gossip is lost, a hold can last until the next one.
Added nodes that never joined no longer stop a rolled-back group 0. They have no reports, so `topology activate` already ended that hold without a restore.

**Tests.** `TestUnlistedGroupWithEmptyLogsHoldsNoNode`, both `topology/rehearsed_group_*.py`, and `topology/first_group_rollback_with_recovering_witnesses.py`.

## What stays open

Nodes that have joined the rehearsal's mesh still spread its address book if they are active, and cause the hold if a majority of them is recovering
(`open/rehearsed_addition_spreads_address_book.py`). Take an image of group 0, and compare two histories:

1. A copy starts from the image and adds group 1. The real group 0 then starts on its own disks, which equal the image.
2. The real group 0 adds group 1 and accepts a release. It then starts from the image.

Group 0 has the same disks in both. Group 1 has the same keys, and an address book and reports that the same keys vouch for. Only the operator knows
which branch was real. A rule that ignores group 1 in the first history accepts a second digest in the second, so a rehearsal needs its own network or its own `init`.

## Several groups

Another model found that an added node announced its empty log only to group 0, but also queried the previous group, which then held. The announcement now precedes each query.
Tests: `TestAddedNodeAnnouncesItsEmptyLogBeforeEachQuery`, `topology/rehearsed_group_holds_last_group.py`.
