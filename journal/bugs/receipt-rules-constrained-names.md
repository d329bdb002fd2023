# The documented receipt rules rejected receipts under a name-constrained CA

**Found by** a tester, a model. `receipt verify` called a receipt valid, and the reference checker invalid.

**Cause.** The rules knew only the `urn:qcmesh:` names, and such a CA's certificates have `qcmesh://HOST/` names.

**Fix.** The rules and `receipt/testdata/check.mjs` know both.

**Test.** `clients/receipt_format_omits_constrained_names.py`.
