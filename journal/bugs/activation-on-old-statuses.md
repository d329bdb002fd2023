# `topology activate` still signed on old statuses

**Found** by a tester, a model, with `topology/activation_signed_on_old_statuses.py`. Group 0 lost its majority while the command waited for an added node. The poll passed, and three added nodes stopped while the command waited for group 0.
It then activated their group, and the next registration of an epoch timed out. By reading, `ca retire` had its prompt between its poll and its step.

**Cause.** [The earlier fix](growth-on-old-statuses.md) overlooked the registry read inside `Apply`.

**Fix.** `topology activate` polls again after that read, and starts over if a node is not ready. Waiting there instead would let group 0 fail unnoticed, and the signed update wait for it. `ca retire` polls again after its prompt.

**Cost.** One more poll.

**Tests.** The script and `TestCARetirementPollsTheNodesAgainAfterItsPrompt` failed before the fix.
