# A restore that a client had seen disabled its placement audit

**Found by** a tester of that audit, which is a model.

**Symptom.** A gateway accepted a key, saw an old restore at another group, and accepted another key of the epoch. A rollback of all machines moved the epoch to a restored group, and the gateway accepted a second digest.

**Cause.** The remembered placement kept the restore ID of the first acceptance, unless the accepting group itself had a later one.

**Fix.** An acceptance renews the placement if the client has seen a later restore at any group.

**Open.** Without an acceptance after that sight, the audit is still skipped (`open/idle_epoch_moves_to_restored_group.py`). The client cannot tell whether the restore preceded its acceptance or repaired a rollback after it.
Comparing with the latest restore that it has seen would hold forever after a correct `restore --all`, so that was not built.

**Tests.** `TestAcceptanceAtAnotherGroupNeedsTheCheckpointOfTheEpoch`, `clients/moved_epoch_at_restored_group.py`.
