# A thief of admin/ enrolls a recovery key first (open)

**Found** by a tester, a model, with `open/stolen_authority_key_enrolls_first.py`.

**Cause.** Until the enrollment, `admin/` has every secret of the owner, and the log admits one enrollment.

**Why no fix is possible.** The two copies are equal, so any sequence of requests by which the owner replaces the thief's recovery key also lets a thief replace the owner's. That would void the
enrollment in the common order of events. A waiting period gives each side a veto and neither a win. Access to the hosts does separate them, but means a new genesis, which is a new mesh.
The window closes only with a secret outside `admin/`, which is what `authority enroll` creates. `init` cannot create it unasked, because it knows no offline medium.

**Test.** The script, which is expected to fail.
