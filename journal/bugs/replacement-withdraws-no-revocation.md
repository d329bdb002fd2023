# A replacement withdraws no false revocation

**Found** by a tester, a model, with `open/replacement_withdraws_no_revocation.py`. The manual promised that withdrawal.

**Cause.** The rule compared a book's version with a key generation, which now comes from the clock, so it never applied.

**Why no fix was safe at first.** The script's revocation is signed by the authority, from another copy of `admin/`. Let that copy be the right one, and the client sees the same bytes as in
[a withdrawal of a true revocation](client-withdraws-true-revocation.md): one node reports it, and that node's successor has a book without it. The client must hold in both cases.
The rule and the promise are removed. The procedure for a compromised verifier restarts the clients.

**Fix.** Since [a revocation needs a majority](../decisions/revocation-quorum.md), the two histories differ: the command that revokes the reporter has read every confirmed revocation.
A client now drops a reporter's revocation once a majority of the accused node's peers has each reported the reporter's key as revoked, and the accused key as valid. A cut-off machine cannot take part, because it knows neither.
The gateway's `GetTopology` had no reporter, so its revocations were permanent; it now takes the reporter from TLS.

**Tests.** `TestRevocationEndsOnceItsReporterIsRevokedAndAMajorityLacksIt`, and the script, now in `clients/`.
