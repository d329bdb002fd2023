# An older admin directory calls added nodes nonexistent

**Found** by a tester, a model, with `topology/old_admin_rejects_added_node.py`. With a copy of `admin/` from before a `topology add`, commands that named an added node exited 2 and said that it did not exist.

**Cause.** The ID was checked against the local address book before the command had asked the nodes for a newer one. `topology retire` did the same with a group.

**Fix.** An ID beyond the known addresses makes the command fetch the mesh's newest book first, in memory. Commands that change the topology then adopt it as before.
Moving each check behind the adoption would have changed four commands, each of which indexes the book with the ID.

**Tests.** That script, and `TestAdminDirectoryFromBeforeAnAdditionFindsTheAddedNodes`.
