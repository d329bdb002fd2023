# Every container image had a `+dirty` version

**Found by** an earlier tester, a model (section F of the known cases).

**Symptom.** `qcmesh --version` called a clean checkout modified.

**Cause.** `.dockerignore` omitted tracked files, which Git then reported as deleted.

**Fix.** It admits every tracked top-level entry, and still no mesh directory.

**Cost.** A larger build context. No Docker engine ran the build.

**Tests.** `TestDockerContextHasEveryTrackedFileAndNothingBesideThem`.
