# A held request made retention seal a committee's only used epoch

**Found by** a tester (a model). One certificate of epoch 2 was held while three owners were down. After the retention age, the idle committee's epoch 1 was sealed and pruned.

**Cause.** Retention took any mark for an acceptance. The other owners copy a minority's mark, and a copy looks like an endorsement.

**Fix.** Each owner stores one bit for each epoch in which it has endorsed a request itself. If so many owners lack it that the others are no majority, the epoch has had no acceptance in that group.
Its marks then supersede nothing, and still count as its own use. An owner with a new, stale or upgraded disk makes no claim about the epochs that were registered before.

| Other option, by argument | Why not |
|---|---|
| A flag in each copied mark | It is exact for each key, but changes the record's format, the index and the refill, which copies bytes. |
| Several marks, or marks over some time | An outage holds any number of requests, and a committee with one release would never be pruned. |
| Compare the owners' times, since copies have their source's | Owners on one machine stamp the same millisecond, and joins keep only the earliest. |

**Cost.** One record of 129 bytes at an owner's first endorsement in an epoch, without a sync of its own, and a map lookup for each endorsement.

**What remains.** The caller counts the votes, so no owner can tell an acceptance from a request whose majority of votes was lost.
The bit is coarser than that limit. Once a majority has endorsed anything in an epoch, even in different requests, all of its held requests count again: for its first use, and for the epoch that was used last.

**Tests.** `audit/retention_counts_held_request_as_acceptance.py`, `TestEpochThatNoMajorityHasEndorsedSupersedesNothing`, `TestOwnerTellsACopiedMarkFromItsOwnEndorsement`.

**Found afterwards by a second tester, and open.** An owner that does not answer counts as an endorser, so the bug returns while one is down (`audit/held_request_supersedes_while_an_owner_is_down.py`).
Counting only the owners that answer, in `fetchOwnerAges`, should fix it. That was not tried: it delays the prune of an epoch that a bare majority has endorsed, which the tests of retention beside stopped owners must first allow for.
