# Clients locked out peers, probes and the administrator

**Found** by a tester, a model. With more clients than descriptors, a rolling restart left 0 of 10,000 calls accepted.

**Cause.** All ports drew on the clients' pool, whose last connection a new identity can take.

**Fix.** Each port has a reserve for connections without an identity. Administrators have their own pools, except for certificates. The script now has 9,613 of 10,002; it has more clients than a node admits.

**Cost.** Up to 8% of the descriptors, from the quarter that clients do not get. A handshake has no identity yet, so excess clients that redial compete with an administrator for the API port's reserve.

**Test.** `TestClientsAtTheConnectionLimitLockOutNoPeerProbeOrAdministrator`, and `capacity/clients_lock_out_peers.sh`.
