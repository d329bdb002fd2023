# Refilling from one peer's log

An empty disk compared every record with five peers, decoded and joined it on the event loop, and wrote it three times. [Recovery](../../docs/recovery.md#refilling-an-empty-disk) has the rules that replace that.
