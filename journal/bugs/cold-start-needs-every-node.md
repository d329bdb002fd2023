# A cold start needs every node (open)

**Found by** a model that listed the known issues, with `open/cold_start_needs_every_node.py`.

**Symptom.** After a power loss, four intact nodes of five hold until the fifth returns or is replaced.

**Why it stays.** Let node-0, node-1 and node-4 acknowledge an acceptance. The first two then return to images from just before it, with their anchors, and node-4 stays down.
That is within the bound of two stale disks, and no report need have left in the meantime. The four running nodes have the same disks and messages as four intact ones,
so a rule that starts the intact ones also lets these accept a second digest.
