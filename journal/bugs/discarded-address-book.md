# `--discard-address-book` discarded too much

**Found** by testers (models) with `discarded_address_book_drops_revocation`, `discarded_address_book_undoes_retirement` and `discarded_address_book_blocks_start`. A revoked key became an owner again, and group 0 waited for witnesses that were retired or had no address.

**Cause.** The rotation signed the local book without reading the mesh's book or the registry.

**Fix.** It reads both. No command can tell a thief's change from the operator's, so revocations stay unless `--reinstate` names them, after a confirmation. Retirements that the registry justifies stay. An activated group without records is drained and retired; one with records stays, after a confirmation.

**Cost.** While group 0 is down, the rotation first waits for one timeout, and keeps every added group.

**Test.** `TestDiscardedBookKeepsItsRevocations`, `TestMeshStartsAfterABookWithRetiredAndUnusedGroupsIsDiscarded` and `TestDiscardedBookKeepsAGroupWithEpochs`.
