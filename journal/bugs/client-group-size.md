# A typed group size made a minority a majority

**Found by** a model that reviewed the second release.

**Symptom.** With `"replicas": 3` in a mesh of five, two nodes gave a client an acceptance, and the other three then accepted a second digest.

**Cause.** The client took its majority from `config.json`. The field existed because a lying verifier can report a size of one.

**Fix.** The size comes from the URI in node certificates, on which receipts already rely. The typed value is only compared, also in the
files of a node and of the administrator. Without the URI, a typed size below five needs the same confirmation as a reported one.

Taking the larger of the typed and the reported size would hide the mistake, and released clients reject a new vote field. Verifiers protect
[released clients](released-client-group-size.md) in another way.

**Cost.** A wrong `replicas` fails every call.

**Tests.** `TestWrongGroupSizeIsAnErrorThatNamesTheFileAndBothValues`, `TestWrongGroupSizeGivesNoVerdict`, `TestLiarsCannotConfirmAWrongGroupSize`, `TestReplicasMustEqualTheCertifiedGroupSize`.
