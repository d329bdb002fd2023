# An outdated admin/ wrote revoked-nodes.json without known revocations

**Found** by a tester, a model, with `topology/client_file_loses_revocations.py`.

**Cause.** The file came from the local address book alone.

**Fix.** Unless the running mesh has confirmed that book, or a rotation has written it, the entries of `client/revoked-nodes.json` stay, and go to new identities too.

Without a newer `client/`, a new identity still lacked the revocation (`topology/outdated_admin_issues_no_revocation.py`). `identity issue` now adds those of the nodes' signed books,
which no liar can forge. It must still work offline and replace a lost administrator, and then has only the local files.

**Cost.** Five connections per `identity issue`, and up to 2 s if nodes hang.

**Tests.** `TestOutdatedCopyKeepsTheRevocationsOfTheClientDirectory`, `TestOutdatedCopyIssuesTheRevocationsOfTheMesh`.
