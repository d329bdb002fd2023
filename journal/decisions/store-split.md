# Splitting `storage.Store`

`Store` had 93 methods, and the state of every background job. It now has 59: its public interface, the lookups, and the log state under its mutex.

| Type | State that it took | Job |
|---|---|---|
| `workerGroup` | The stop channel, the goroutines and the pacing | Starts, paces and ends background work. It does not know the store. |
| `corruptionMarkers` | The names of the damaged files | Makes the next start salvage them. It does not know the store. |
| `pruner` | The pruned keys, the request, the plan, the delay and the relocation end, under a mutex of its own | Frees the space of pruned keys |
| `compactor` | Its signal and the group filters | Merges and converts runs |
| `indexFlusher` | Its signal and its target | Writes the recent index to a run |

The checkpoint's writes, the scrubs and the summary of the log's tail moved to the types that already had their state.

They stay in one package. All but the first two read the manifest and the log buffer, so subpackages would have to export the segment, run and manifest formats, which is most of the package.
