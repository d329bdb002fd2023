# A coordinated client never learned that its group had moved

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/coordinated_client_misses_moves.py`.

**Effect.** If all nodes moved within a minute, its coordinator last, the client held for good despite steady traffic.

**Cause.** A coordinator's response has no address book version, so only the refresh of each minute read addresses.

**Fix.** It also refreshes at the first response after one of its lookup links has closed. A node's move closes its links, so that refresh brings the earlier moves.
This needs a lookup link to a node that is not the first to move. A new `config.json` repairs the other cases.

**Cost.** One lookup per closed link, at most four a second.

**Test.** `TestCoordinatedClientRefreshesOnceAfterALookupLinkCloses`.
