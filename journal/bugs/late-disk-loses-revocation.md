# A disk that returned after a restore lost its revocations

**Found by** a tester, a model, with `restore/late_disk_loses_revocation.py`.

**Symptom.** One owner was started empty for a restore. Its intact directories returned later, with the only copy of a signer's revocation. The node set its store aside, `status` exited 0, and the signer counted.

**Cause.** Such a node passes on only its proofs. `received-updates/` still had the update, but only a restore reads it.

**Fix.** After its start and after each restore, an owner of group 0 compares the files of earlier logs with the registry. While that lacks one of their revocations or parents, its status names the fact, and `qcmesh status` exits 1.
The node does not apply the update itself: [a rehearsal leaves the same files](majority-of-rehearsed-archives.md), and these facts are permanent.

**What remains.** The signer counts until the operator applies the fact. Nodes of other groups keep no such files, and nothing reads a set-aside store for updates.

**Cost.** In a mesh that was ever restored, an owner of group 0 reads those files once per start, in the background.

**Tests.** The script, and `TestStatusNamesARevocationThatReturnsAfterARestore`.
