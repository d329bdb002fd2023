# Where a revocation does not hold (open)

**Found** by the model that fixed the bugs of outdated admin directories, as the limits of those fixes. Another model wrote the tests.

| Case | Why it remains | Test, expected to fail |
|---|---|---|
| A node that a revocation has not reached admits the key as a peer | A node learns only from messages. It must talk to peers in order to start, and the revoked one looks like any other. | `TestKnownIssueNodeAdmitsARevokedKeyUntilTheBookArrives` |
| Such a node gives its status, address book, callers and profiles to a revoked administrator | Commands need the first two to repair a mesh that has no majority, also without the authority key. A node that was stopped during the revocation and has no peer sees the same as in such a repair. The others were not changed. | `open/revoked_identity_reads_stale_status.py` |
| A rotation from a backup, when no answering node has a revocation | The command sees the same as in a mesh without that revocation. | `TestKnownIssueRotationLosesARevocationThatNoAnsweringNodeHas` |
| Two copies replace one node and the later one has a late clock | Neither copy has anything of the other. Only [the clock](key-generations-from-two-copies.md) orders their keys. The books have no history, so a merge cannot tell such a key from a replacement that followed the revocation. | `TestKnownIssueRevocationWithALateClockMissesAKey` |
| A topology change or restore after a thief's change | The thief's book has the same signer as one from the operator's second copy. | [Fixed since](rotation-keeps-adopted-group.md) |

**Tried and undone.** c837bd2 made an unready node confirm the caller before it lists its callers. A tester, a model, found that `ca retire` then failed while the mesh waited for a restore (`topology/ca_rotation_at_unready_nodes.py`).
