# Two files of `identity` were not durable

**Found** by a tester, a model. A power loss right after exit status 0 lost `admin/issued/NAME/cert.pem` and `request.pem`, so `ca retire` could miss an idle identity.

**Cause and fix.** Neither directory was synced after the rename. Both are now, and so is the removal of the marker of a pending replacement.

**Test.** `storage/admin_power_loss.py`. It needs a loop device, so no Go test shows the bug.
