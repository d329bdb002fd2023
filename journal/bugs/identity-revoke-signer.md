# `identity revoke` reported success for a signer

**Found** by a model that used the product as risk staff. The command printed "Revoked", and the signer still counted.

**Cause.** It revokes TLS names, and accepted any name.

**Fix.** It fails for a lineage ID that the admin directory has not issued as an identity, and names the next epoch and the seal as the remedy. For a name that is both, it says that the signatures still count.

**Cost.** One more read of the registry.

**Test.** `TestRevocationOfASignerFails`.
