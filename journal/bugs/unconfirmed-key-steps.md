# Permanent key and topology steps were silent about their scope

**Found** by a model that used the product, with `ca_retire_cuts_off_services`. `ca retire` exited 0 and disconnected a running service.

**Cause.** The commands checked only that a step was valid. `ca retire` looked at nodes and local directories, but not at services.

**Fix.** Nodes list the callers that a retirement would disconnect, and `admin/issued/` records each renewal. That step, a revocation or a replacement that costs a group its majority, and a drain of most groups need a confirmation.

**Cost.** Scripts need `--yes` in those cases. `ca retire` needs upgraded nodes, or `--force`.

**Test.** `TestCARetirementWaitsForRunningServices` and `TestDrasticStepsNeedConfirmation`.
