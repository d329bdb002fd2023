# A restore replays a prune that a lost restore had canceled

**Found by** a model that read `buildReplay`. Another reproduced it on real nodes, with the journal that a killed `registry prune` leaves.

**Symptom.** The journal had retention's last update, which was never sent. A restore of group 1 ended its suspension. All disks returned to before that restore, and `restore --all` pruned the epoch.

**Cause.** `buildReplay` omits restores, so the suspension is in force again when the unconfirmed update is replayed.

**Effect.** Records that retention had selected are deleted, although a use after the first restore would have kept them. A record of such a use is lost in any case: its owners had that restore in their logs.
The second restore seals the epoch either way, so no key gets a second digest.

**Open.** No fix was built. The replay could end a suspension at each lost restore, but it meets lost restores of any earlier history, out of order, and could then drop a prune that nodes have carried out.

**Not a bug.** A restore also replays a suspension that was journaled and never sent, but its last update ends that.

**Tests.** `TestKnownIssueRestoreReplaysAPruneThatALostRestoreCanceled`, `TestRestoreEndsASuspensionThatItReplays`.

**Changed later:** [a restore replays only what is known to be real](../decisions/restore-replays-only-known-facts.md).
