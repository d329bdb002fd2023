# An outdated admin/ wrote revoked-nodes.json without known revocations

**Found** by a tester, a model, with `topology/client_file_loses_revocations.py`.

**Cause.** The file came from the local address book alone.

**Fix.** Unless the running mesh has confirmed that book, or a rotation has written it, the entries of `client/revoked-nodes.json` stay, and go to new identities too.

**Limit.** `identity issue` contacts no node, so that it can replace a lost administrator. Without a newer `client/` it lacks the revocation (`open/outdated_admin_issues_no_revocation.py`).

**Test.** `TestOutdatedCopyKeepsTheRevocationsOfTheClientDirectory`.
