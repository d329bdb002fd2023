# Revocations did not reach running clients, and a missing file made receipts valid

**Found** by testers, which are models. In `clients/running_gateway_ignores_revoked_nodes_file.py`, a gateway with the new `revoked-nodes.json` accepted a sealed key on the votes of six replaced machines.
In `user/removed_nodes_receipt_valid_after_disaster.sh`, `receipt verify` passed those machines' receipt after a recovery from `admin/` alone. By reading, a failed `LoadRevokedNodes` cleared the earlier revocations.

**Cause.** `LoadConfig` read the file once. Only `client/` had it, and a checker took a missing file for a mesh without removals. `LoadRevokedNodes` assigned its result before it checked the error.
The same mistake was in `backup create --follow`, which replaced its revocations at each reload, and in a dangling symbolic link, which counted as no file.

**Fix.** A client reads the file at each handshake and every 5 s, and passes it to the directory that checks open connections and their votes. Clients and checkers only add revocations.
`admin/` has the file too, and a CA file from after a removal requires it. See [the decision](../decisions/missing-revocation-file.md).

**Cost.** One `lstat` and one `stat` per handshake. A withdrawn revocation needs a restart of the clients that have read it. `--revoked-nodes` adds to the file beside the CA, instead of replacing it.
A checker that has a new CA file without the revocations rejects every receipt, and names the file.

**Tests.** Both scripts, `TestRunningClientsApplyANewRevocationFile`, `TestNoLaterFileClearsACheckersRevocation` and `TestMissingRevocationFileMakesNoReceiptValid` failed before the fix. `TestNoLaterFileClearsAWatchedRevocation` has the rule.
