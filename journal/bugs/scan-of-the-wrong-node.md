# A scan counted the nodes of another group

**Found by** a tester (a model): `leads/scan_counts_node_of_other_group.py`.

**How it showed.** A group moved, and added nodes got its addresses. From an old copy of `admin/`, `evidence exposure` called a list without
that group's releases complete, and retention pruned them without an export.

**Cause.** The scan never checked who answered.

**Fix.** Each page names its node, and another node's page is an error.

**Cost.** These commands need nodes of this release.

**Test.** `TestScanCountsNoNodeOfAnotherGroup`.
