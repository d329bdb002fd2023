# A newer disk that starts after a false `resume` is set aside

**Problem.** Four owners of five returned to images, and the operator resumed them, falsely. The fifth then started on a newer backup of `data/`, with one more registry entry and three more acceptances.
It set that store aside. After the restore, the three keys were refused with `historyIncomplete`, but without their digests. e26886b had waited for all owners.

**No node can do better.** Compare a second history: the four lost power and were resumed truly, and the fifth starts on a backup that was once booted for a test, with copies of its peers.
Let the test run what the real mesh ran in the first history. Every disk and every message is then the same. There the fifth disk must neither stop the group nor add its entries, as [several](../bugs/rehearsal-extends-real-log.md) [bugs](../bugs/interrupted-rehearsal-stops-group.md) showed.
Only the operator can tell the two apart, and `resume` is that statement.

| Option | Outcome |
|---|---|
| Wait for every owner before `resume` counts, as e26886b did | Not built. No group would return from a power loss while a site is down. |
| Let the stale disk withdraw the group's trust | Not built. One tested backup would stop an intact group. |
| Copy its marks before the store is set aside | Not built. A test's releases would be reported as possibly accepted, for good. |
| Keep the store, and let the operator bring it into the restore | Chosen. It needed only a paragraph in the manual. |

No record is deleted. With the store put back, the restore kept all three acceptances. `restore/set_aside_store_returns_for_restore.py` checks that procedure.
An operator who restores without it gets an incomplete history, and every refusal says so.
