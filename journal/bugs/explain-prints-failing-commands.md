# `explain` printed two commands that fail

**Found by** a tester, a model, that ran the printed commands.

**Symptom.** `sign --certificate` failed for a certificate that was signed for another mesh. `node --id` failed on the node's host.

**Cause.** `sign` extends only a certificate that has a valid signature, and without `admin/` it signs for the mesh "local". So the command also failed for a correct certificate on a signer's machine.
`node` got the `--directory` of `explain`, which belongs to another machine.

**Fix.** The `sign` command names the mesh. If no signature is valid, it starts a new certificate from the key and digest. `node` has a placeholder for its host's directory.

**Cost.** None.

**Tests.** `TestExplainPrintsASignCommandThatASignerCanRun`, and the outage test in `test/operations/diagnosis_test.go`.
