# A revoked key stays revoked

## Problem

Four known issues made a revoked node key valid: a rotation from a backup while the revocation's holders were stopped (two variants), a revocation from a machine with a late clock,
and a dropped group whose IDs were used again. [Earlier fixes](../bugs/rotation-misses-minority-revocation.md) each made the rotation ask more nodes or more questions.
The cause was that a revocation reported success once any one node had it, so no read could be sure to find it.

## Options

The choice was made by reasoning about failure cases. Only the last option was built.

| Option | Outcome |
|---|---|
| Nodes keep their revocations across a rotation | Built earlier and [undone](../bugs/superseded-key-revokes-after-rotation.md): a thief plants revocations at a node that has missed the rotation. |
| A hash chain of versions, committed by Paxos | It would also replace the merging of books, but changes every format, and needs a model check. |
| Without the quorum, the operator names the keys that stay valid | The released rule. The operator cannot know what a lost copy has revoked. |
| Without the quorum, nodes take only the new authority key until a second rotation | Replacements and empty disks would admit the key in between. |
| Intersecting majorities of group 0, and new keys instead of restored ones | Chosen. Nodes still drop the revocations of an earlier generation, and the command carries them over. |

## The thief

A thief with the old authority key can revoke healthy nodes, and the rotation keeps those revocations. They are not permanent for the node, only for its key: `--reinstate`
issues a key of a higher generation for the same disk. The thief cannot revoke that one, because the rotation has ended the thief's key. What the thief plants at a node that has
missed the rotation still ends when that node adopts the book. A generation that no command can have written is capped, so there is always room above it.

## Details that the first version lacked

| Case | Fix | Test |
|---|---|---|
| The revoked node completes the write majority, and later the read majority | It does not count as a holder. | `TestRevocationSucceedsOnlyAtAMajorityAndThenSurvivesARotation` |
| A node with a later book from another copy confirmed a book that it had ignored | It rejects one whose revocations it lacks. | `TestNodeConfirmsNoRevocationThatItsLaterBookLacks` |
| A revocation succeeds between the rotation's read and its book | A second read after the question left a window. Now the rotation first fences a majority with an empty book of the new generation, and then reads again. | `TestRotationKeepsARevocationFromWhileItsQuestionWasOpen` |
| A dropped group's IDs return with generation 0 | After a rotation, added nodes start above the dropped generations. The API rejects a node that the book lacks. | `TestKeysOfADroppedGroupStayInvalid` |

The fence first reused the partial adoption of a book that lacks a group. That takes each chain only once, so the real book's revocations would have been ignored if it was partly adopted too. It is now its own stored value.

## The clock

A generation is still the maximum of the known ones plus 1 and the clock. After a majority read, the first term alone exceeds every confirmed key. The clock stays because it is the only order of
two copies that both pass `--without-quorum`, and removing it would have made `TestLaterReplacementRevokesTheKeyOfEitherCopy` fail. A rotation without the quorum uses a generation above the clock's range,
so for those nodes two later unconfirmed changes can tie.

## Cost

- With group 0 down, a replacement needs a flag, and a rotation needs new keys on every machine of the stopped groups.
- A rotation or an enrollment no longer waits for other groups. So it can now lose a change from `--without-quorum` that only a stopped group has, which the released rule refused if the backup had that group.
- A profile needs the event loop, so a node whose loop hangs gives none.
