# A replacement withdraws no false revocation (open)

**Found** by a tester, a model, with `open/replacement_withdraws_no_revocation.py`. The manual promised that withdrawal.

**Cause.** The rule compared a book's version with a key generation, which now comes from the clock, so it never applied.

**Why no fix is safe.** The script's revocation is signed by the authority, from another copy of `admin/`. Let that copy be the right one, and the client sees the same bytes as in
[a withdrawal of a true revocation](client-withdraws-true-revocation.md): one node reports it, and that node's successor has a book without it. The client must hold in both cases.
The rule and the promise are removed. The procedure for a compromised verifier restarts the clients.
