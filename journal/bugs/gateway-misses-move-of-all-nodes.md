# A running gateway never found a mesh whose nodes had all moved

**Found by** a tester of operations, which is a model, with `test/reproductions/clients/gateway_misses_move_of_all_nodes.py`.

**Effect.** After a restore on new hosts it held until its restart, although its directory had the new `config.json`.

**Cause.** The client read the endpoints once.

**Fix.** It reads the file every 5 s, and adds its endpoints to the first ones, for lookups and for the gateway's reads. An invalid file changes nothing. A program that sets `Endpoints` itself keeps them.

**Cost.** One small read every 5 s per client.

**Test.** `TestGatewayFindsMovedNodesInItsNewConfig`.
