# Connections outlived their certificate's CA

**Found** by a tester, a model. 70 s after the issuing CA had expired, open connections still got acceptances.

**Cause.** Only the leaf's expiry ended a connection.

**Fix.** Both ends of a framed connection, and the server of an HTTP one, use the earliest expiry of the verified chain.

**Cost.** None.

**Test.** `TestIdleConnectionClosesWhenTheServersCAExpires`, and `expired_ca_keeps_connections.py`.
