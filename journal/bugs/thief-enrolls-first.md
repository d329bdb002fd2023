# A thief of admin/ enrolls a recovery key first

**Found** by a tester, a model, with `open/stolen_authority_key_enrolls_first.py`.

**Cause.** Until the enrollment, `admin/` has every secret of the owner, and the log admits one enrollment.

**Why no fix is possible.** The two copies are equal, so any sequence of requests by which the owner replaces the thief's recovery key also lets a thief replace the owner's. That would void the
enrollment in the common order of events. A waiting period gives each side a veto and neither a win. Access to the hosts does separate them, but means a new genesis, which is a new mesh.
The window closes only with a secret outside `admin/`, which is what `authority enroll` creates. `init` cannot create it unasked, because it knows no offline medium.

**Fix, for new meshes.** `init` does not need to know the medium: any file outside `admin/` separates the owner from the thief of a copy. It writes `recovery-key.pem` in the mesh directory,
and the genesis has the public key, which alone can sign the first link. A rotation then needs no enrollment. Starting a new mesh in generation 1 would have needed no new field,
but would have changed every version and generation that the commands print. A thief of the whole mesh directory still wins until the file is moved.

**Tests.** The script, now in `topology/`, and `test/keys/initial_key_test.go`.
