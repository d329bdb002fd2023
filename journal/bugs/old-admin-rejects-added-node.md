# An older admin directory calls added nodes nonexistent (open)

**Found** by a tester, a model, with `open/old_admin_rejects_added_node.py`, which is expected to fail. With a copy of `admin/` from before a `topology add`, commands that name an added node exit 2 and say that it does not exist.

**Cause.** `Observer.ParseNodeID` checks the local address book before the command has asked the nodes for a newer one.

**Not fixed.** The command changes nothing, and `topology activate` adopts the newer book. A fix must move the check behind the adoption in four commands, each of which indexes the book with the ID.
