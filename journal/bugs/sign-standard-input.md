# `sign --payload -` signed a file named `-`

**Found by** the tester "connectors", a model (ANSWER-7).

**Symptom.** `--output -` created that file, and `--payload -` then signed it instead of the piped release.

**Cause.** Both flags passed the path to the file system.

**Fix.** `-` selects standard input for `--payload`, and standard output for `--output`. Every other output rejects it.

**Cost.** None.

**Tests.** `TestSignUsesStandardInputAndOutput`, `TestStandardOutputNeverNamesAFile`.
