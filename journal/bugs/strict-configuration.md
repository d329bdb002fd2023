# Mistakes in config.json passed unnoticed

**Found by** models: a review of the second release, and the tester "reports".

**Symptom.** A client ignored a misspelled field. A syntax error named no line. A node without `listen.api` bound a random port on all interfaces, and was ready.

**Cause.** `encoding/json` ignores case, unknown fields and duplicates, and nothing validated `listen`.

**Fix.** Every `config.json` is read by `jsonfile.Read`, on `sigs.k8s.io/json`. A node requires its three bind addresses.

**Cost.** One dependency. A file with an unknown, repeated or wrongly capitalized field no longer loads.

**Tests.** `TestUnknownOrRepeatedFieldIsNamed`, `TestMissingListenAddressIsNamed`.
