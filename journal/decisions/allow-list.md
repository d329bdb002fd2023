# Peers are admitted by an allow list

## Problem

The address book had only a minimum key generation per node. Any key that the CA had certified at or above it was a peer: that of a thief of `admin/` between the rotation and the CA's, or that of a copy
of `admin/` whose book no node had. With the check removed, `TestKeyThatNoBookListsIsNoPeer` shows such a node becoming active.

## Options

[The first design](node-revocation.md) rejected key hashes, because a node with an older book would reject the replacement that brings the newer one. The choice was made by reasoning.

| Option | Outcome |
|---|---|
| Reject an unlisted key in the TLS handshake | It has that deadlock. |
| Require the exact generation, without hashes | No format changes, but the holder of the CA's key can certify any generation. |
| Hashes beside the generations; an unlisted link only exchanges address books | Chosen. The link must still prove its address, so a rehearsal's copy spreads no book. Clients and receipts keep the generations. |

Two copies of `admin/` that both pass `--without-quorum` can list different keys of one generation. Nodes treat those books as divergent, and a merge revokes both keys.

## Migration

A zero hash admits any key that is not revoked; [the exact generation](review-of-key-changes.md) locked nodes out. `topology activate` reads the missing keys from TLS handshakes, so it trusts the process at each address once.
A successor without hashes is not divergent: otherwise every backup from before that step would be. A rotation from such a backup therefore needs the step again.

## Cost

32 bytes per node in the book, in format 4. Each message from a peer costs a lookup in a map that is normally empty, and each batch a comparison of 32 bytes; neither was measured.
The API still admits a node's key by its generation, as a forwarder.
