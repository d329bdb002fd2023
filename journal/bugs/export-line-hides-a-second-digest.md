# `verify` exited 0 for a file in which other readers saw an unapproved digest

**Found by** a tester (a model) of the clients. An accepted certificate got `"publicKeys": []`, and a second `headDigest` or a nested `certificate`. The Python example checked the second digest against its release. `qcmesh verify` asked about the first, and exited 0. `sign --certificate` signed the first.

**Cause.** A file with `publicKeys` counts as a line of an export. Five fields were projected out of it before the strict parser ran, so repeated and unknown fields were dropped unseen.

**Fix.** The whole line must first parse strictly, with the fields of an export. The readers of evidence and receipts only choose a message by its fields, and parse the whole file.

**Cost.** A line to which a user has added fields is an error.

**Tests.** `TestExportLineNamesOneCertificate`, `clients/export_line_hides_second_digest.py`.
