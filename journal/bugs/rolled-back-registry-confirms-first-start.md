# A rolled-back registry group confirmed another group's first start

**Found by** the simulator: seed 97203661, one of 10,000 new schedules in a review.

**Symptom.** All machines returned to images from before the first epoch on group 1, and that group's six images were from before its first start. Group 0 held, but group 1
became active without its acceptances. With the latest disks of group 0 back, it would have learned the epoch and could have accepted a second digest.
The manual listed this as a limit only if `admin/` was rolled back too, but no command was involved.

**Cause.** A first start asks group 0 and its witnesses for an epoch of the group. An unvouched disk counted as intact, and a known-stale one counted if all owners answered.

| Option | Outcome |
|---|---|
| State the wider limit | Rejected: the answering nodes know that nothing vouches for their disks. |
| Wait while any answer is from another disk than an active, trusted or new one | Built first. In 3 of about 2,300 schedules, two new groups with a stale disk each waited for one another. |
| Require a majority of such disks | Chosen. |

**Limit.** If most disks of group 0 are from before its own first start too, the mesh still looks new, and starts without a command.

**Tests.** `TestRolledBackRegistryGroupConfirmsNoFirstStart`, which failed with declared and with undeclared anchors, and two mutants.
