# Which cases are limits

**Problem.** A reviewer, a model, found that the manual's table of limits had cases that a better system avoids, and omitted effects of others.
A limit needs two histories that look the same to every node that can answer, and that need different answers. The table was compared with that by reading; only the scripts named here were run.

| Case | The other history | Result |
|---|---|---|
| A newer disk after a false `resume` | [A backup that was booted for a test](newer-disk-after-false-resume.md) | Added. |
| Removed machines with clocks set back | The same votes, cast before the removal | Added to its row. |
| Removed machines with clocks ahead | They ran on after the removal. That fails if a peer has seen the clocks. | [Fixed for running peers](../bugs/removals-ignore-clock-samples.md). Restarted peers are an open bug. |
| A revocation that no answering node has | It was never made. That fails if the command could have waited for a stopped majority. | [It now asks](../bugs/stopped-nodes-lose-revocations.md). |
| A proof behind a partition | No proof exists, and the group must decide. | The row says again that the signer counts. |
| A refused digest whose other owners lost their disks | They had accepted it. | Added: it stays listed for good. The bounds on disputes and the caution for stale disks [are no limits](../bugs/restart-keeps-minority-mark.md), and have no script. |
| Most clocks behind at an acceptance | The release is that old. | Added. A node that has run throughout could tell by its monotonic clock, which was not built. |
| A retired group's statements | They were never submitted. That fails for a group that is only stopped. | The command now asks. The row is for lost disks. |
| Statements that are saved after the reply | None: the reply could wait, or be a hold. | An open bug, `evidence/crash_loses_statements_saved_late.py`. A fix trades it against a flood's writes, and was not tried. |
| Two groups with three new and three stale disks each | Not shown | Removed. The known issues have it. |
