# A gateway had no limit on connections

**Found** by a tester, a model. Leaked connections exhausted its memory or its descriptors.

**Cause.** The table of connections belonged to the verifier alone.

**Fix.** Both use `api.ConnectionTable`. Callers have no identities, so each connection has its own account for requests. With up to 15,000 leaked connections of each kind, the gateway peaked at 273 MiB and 1,051 descriptors, and failed no other caller (one run).

**Cost.** A gateway keeps 2,048 connections; see [gateway-http1-burst.md](gateway-http1-burst.md).

**Test.** `TestLeakedConnectionsAreClosedOldestFirst`, and the stress scenario `gateway_input`.
