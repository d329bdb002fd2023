# Two copies of admin/ change the same nodes (open)

**Found** by a model that tested the comparison of address books. a884166 fails the first case too.

**Cause.** `Includes` compares only the node count and the revocations, so a book that adds the same group at other addresses passes. `Merge` takes the higher
key generation as the newer one, although each copy counts its own.

**Fix.** None yet. `Includes` could fail for a node with an equal generation and another address, but the first release's replacements kept generation 0.

**Test.** `open/outdated_admin_moves_added_group.py` and `open/merge_undoes_replacement.py`, which are expected to fail.

Seen once each, with two books in the mesh: `identity revoke` exits 2 although the revocation took effect, and `restore --dry-run` writes the merged book to `admin/`.
