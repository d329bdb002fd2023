# Peers skipped what a resumed process had stored

**Found** by a model that ran other testers' leads. A record that a reverted node stored before it noticed was never copied, and a second digest was accepted later (`leads/resumed_node_keeps_peer_cursors`).

**Cause.** The resumed process reused log positions under its old boot ID, and kept honoring its peers' cursors into them.

**Fix.** A process that finds that it was resumed forgets its boot IDs. One that only suspects it takes a new ID at once, and forgets the others if its disk proves stale.

**Cost.** The peers compare that node's whole log once.

**Tests.** `TestPeersCopyWhatAResumedProcessStoredBeforeItNoticed`.
