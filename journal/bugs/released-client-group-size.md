# A released client with too small a group size still accepted two digests

**Found by** the model that fixed [the group size](client-group-size.md) in new clients.

**How it showed.** A command or gateway of a884166 with `"replicas": 3` accepted on two of five nodes, and the other three then accepted a second digest.

**Cause.** Such a client never sends its size. To each node it looks like a correct client that cannot reach node-3 and node-4, so verifiers cannot reject only the wrong one.

**Fix.** Verifiers make its verdicts true instead. In groups of five, every minority that it could count includes node-0 or node-1. With a size of 4 it counts
node-5 to node-7 at the wrong slots, which defeats their fencing. So node-0, node-1 and node-5 withhold a vote from any released client until a merge shows that a
majority supports it. A refusal then lists that majority's marks. This reuses the confirmation of a seal, and checks no signature twice.
Current clients are exempt, and are known by request IDs from 2⁴⁷ on. P9 cannot be restored for a wrong client, because a liar skips the confirmation.

**Cost.** For each call of a released client, also a correct one, up to 16 more peer messages in group 0 and 8 in group 1; the CPU time was not measured.
Such a client waits for a peer round trip if it needs one of those votes, and lacks that vote while its owner reaches no majority.

**Tests.** `TestMinorityGivesAClientWithAnUncheckedGroupSizeNoVerdict`, `TestEveryMajorityServesAClientWithAnUncheckedGroupSize`, `TestRefusalForAnUncheckedGroupSizeListsTheMarksOfAMajority`,
`TestOnlyATrueMajorityCanDecideWithoutAConfirmingOwner`, a mutant, and `released_client_group_size.sh`, which builds a884166.
