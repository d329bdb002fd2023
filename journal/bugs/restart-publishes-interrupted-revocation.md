# A restart published an interrupted revocation with its old time

**Found** by a tester, a model, with `topology/interrupted_revocation_published_otherwise.py`. `identity revoke node-2` was interrupted before it reached a node. Another node restarted 65 s later,
and `receipt verify` then rejected 17 to 19 of 30 real receipts from between.

**Cause.** The command had written the address book to the local nodes' directories, so the restarted node published it, and the rerun [kept the time](interrupted-revocation-dates-removal.md) of a revocation that nodes had.

**Fix.** A revocation reaches those directories only after a node has stored it, or with `--without-quorum`.

**Cost.** After a kill between the two steps, a stopped local node gets the book from its peers or from the rerun, as a node on another host does.

**Open.** `topology activate` keeps the time of an interrupted `topology replace` (`topology/activation_keeps_time_of_unpublished_replacement.py`). A new time needs a new key generation,
which would revoke the new directory that the operator may already have copied.

**Tests.** The script failed before the fix.
