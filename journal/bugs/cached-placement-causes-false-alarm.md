# A cached placement caused a lasting false alarm

**Found** by a tester, a model, with `clients/cached_placement_causes_false_alarm.py`, as a regression of [the placement alarm](reads-ignore-placement-alarm.md). A gateway had cached an unused epoch that a restore lost. The epoch
returned on other groups, of which one lagged. Verdicts resumed, but reads and health failed for good.

**Cause.** The client remembered the outdated placement with a current checkpoint, and took a group that lacked that checkpoint for a rolled-back one.

**Fix.** The alarm names its checkpoint, and ends when a later audit confirms it.

**Open.** That audit needs another acceptance at that group (`open/idle_gateway_keeps_placement_alarm.py`). Dropping the cache after a restore was rejected: the verdict that first shows a restore would not be remembered, and that is a new client's first one.

**Test.** `TestAcceptanceAtAnotherGroupNeedsTheCheckpointOfTheEpoch`, case "lagging group".
