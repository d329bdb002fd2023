# `ca add` disabled the commands of a mesh with an external CA

**Found** by two testers (models) with `pending_ca_blocks_commands` and `ca_add_blocks_commands_with_external_ca`. `status`, `registry apply` and `restore` failed until `ca activate`.

**Cause.** Every command required a usable CA key, and the newest CA was taken for the active one.

**Fix.** Only issuing needs the key, and an external CA stays the issuer until the activation.

**Cost.** A lost `ca-key.pem` is noticed only by a command that issues.

**Test.** `TestExternalCASignsUntilAnAddedCAIsActivated`.
