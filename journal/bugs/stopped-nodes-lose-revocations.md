# Key changes and retirements dropped what only stopped nodes had

**Found** by a reviewer, a model, in the documented limits. The third release had refused or asked in the first case, so it was no limit.

| How it showed | Cause |
|---|---|
| A revocation with `--without-quorum` reached only group 1, which then stopped. `authority rotate` or `enroll` from an older `admin/` exited 0, and the key was valid again. | The commands required only a majority of group 0. |
| A revocation succeeded, four nodes of group 0 returned to older images, and the others stopped. A rotation from an older `admin/` made the key valid again. | Nodes from images counted as that majority. |
| `topology retire` of a stopped group exited 0. Then 36 of 72 equivocators got no evidence. | It waited only for the running owners to hand over their statements. |

**Fix.** A rotation and an enrollment ask if a group has stopped nodes with valid keys, and its ready or trusted nodes do not intersect every majority. `topology retire` asks if a group has no running majority.
Without a terminal or `--yes`, they exit 2 and change nothing. Other commands need no such rule: nodes reject a book of the same generation that lacks one of their revocations.

| Option | Outcome |
|---|---|
| Refuse until those nodes run | Not built. A thief who stops one group, or a group whose machines are lost, would keep a stolen authority key valid. |
| Revoke every key of such a group, as without the quorum | Not built. With the newest `admin/`, which is the common case, it would cost new keys on all of its machines for nothing. |
| Let nodes keep their revocations across a rotation | [Tried earlier, and undone](rotation-misses-minority-revocation.md). |
| Ask whenever any node is stopped | Not built. Every rotation during a site's outage would ask, and scripts would pass `--yes` always. |
| Ask only if a majority may have it | Chosen. Only the operator knows whether `admin/` is the newest, or the disks are lost. |

**What remains.** A wrong yes, an unconfirmed revocation at a stopped minority, and one that no node has any more. `--yes` answers all questions of a rotation at once.
A rotation retires the unused groups of a discarded address book without asking, because they may be a thief's.

**Cost.** Scripts need `--yes` while a group is stopped. Tests that run these commands beside a stopped group now pass it, with unchanged expectations.

**Tests.** `topology/key_change_asks_about_stopped_nodes.py` and `evidence/retirement_asks_about_stopped_group.py` failed before the fix.
