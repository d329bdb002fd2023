# A salvage of the damaged files only

## Problem

Any damage rebuilt the whole index: 219 s at 21 million decisions, as measured for b5f7457. The node then scanned the whole log again for proofs and orphans.

## Decision

A marker names the damaged file. A salvage reads that file, any that the manifest does not list, and the log after the index checkpoint. The index must then
answer as a new one would, because the recovery and its simulation assume that a lost record uncovers the previous version.

| Option for the run of a damaged segment | Result |
|---|---|
| Rebuild it from its partition | Exact, but one bad sector reads 16 GiB. |
| A tombstone per lost key, as in b5f7457 | A new kind of record, and it hides the previous version, also of metadata. |
| Keep the run, and skip entries without a record | It misses a previous version in the same partition, which the run has dropped. |
| **The same, and rebuild only if a lost entry has a predecessor** | One spare bit per entry. Most decisions are written once. |

Only the last was built. `TestLocalSalvageMatchesASalvageOfAllFiles` compares both kinds of salvage through repeated damage, merges and prunes.
They differ in one case: a prune has deleted the segment of a middle version, and the latest is then lost. The key may then show an older version than the log has. It is listed as lost either way.

| Case | Rule |
|---|---|
| A marked segment verifies | It may be from another history of the store, with other record boundaries. Its runs are rebuilt, or the same read would fail after each salvage. |
| A file returns that an earlier salvage had lost | Its runs are rebuilt. |
| The rebuild finds more damage | The salvage marks that file and starts again. After eight such files, or damage without a name, it reads everything. |
| The store is small, or not converted | It reads everything, as before. |

The lost records are named before any run is deleted, and filtered against the new index afterwards. The earlier code kept the deleted runs open, which a pool of descriptors does not allow.
The scan for proofs and orphans now selects its key spaces.

A salvage of all files reads the log twice, for its holes and for the index, with eight workers. Before, it read it once with one. The two were not compared.
