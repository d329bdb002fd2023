# A revoked administrator could list a stale node's callers

**Found** by a model that read the code behind `open/revoked_identity_reads_stale_status.py`.

**Cause.** `ListUntrustedCallers` does not use the event loop, so it skipped the majority read with which an unready node learns of revocations.

**Fix.** It confirms its caller as `ListReceivedUpdates` does.

**Cost.** Without a majority, an unready node lists its callers only to the holder of the authority key.

**Test.** `TestRevokedAdministratorReadsNothingAtAStaleNode`.
