# A restore ID near 2^64 blocked every later restore

**Found by** a model that read the code.

**Symptom.** Nodes took any signed restore ID and minimum incarnation. After one near 2^64, as from a thief of the authority key, `restore` had no higher one, even after a rotation.

**Fix.** Nodes reject orders and updates with a value above 2^63 plus their clock in nanoseconds. No clock gives such an ID. A fixed limit would only have moved the problem to that limit.

**Cost.** After an order at the limit, the next restore must wait until the limit has passed its minimum incarnation: 73 minutes, and 4.3 s for each start of a node.

**Tests.** `TestRestoreIDThatLeavesNoRoomIsRejected`.
