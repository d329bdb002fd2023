# Splitting the four largest remaining types

**Problem.** After `registrylog.Log` and the collector, four types had 85 to 133 methods, and each method could change every field. `refill` and `exporter` looked separate, but embedded `*Replica`.

**Method.** Each part took its fields with it, and names in its struct the other parts that it uses. Callers name the part, as in `state.Groups.GetRestoreID(id)`.

| Type | Methods before | After | Largest new parts |
|---|---|---|---|
| `replica.Replica` | 133 | 24 | `copier` 21, `RecordStore` 14, `KeyGate` 13, `disputer` 12, `cursorState` 12, `lastActive` 10, `copyServer` 8 |
| `registry.State` | 117 | 53 | `EpochTable` 33, `SignerTable` 18, `GroupTable` 11, `BarrierList` 10 |
| `coordinator.Coordinator` | 85 | 54 | `Transferrer` 9, `Reader` 8, `checker` 7 |
| `meshdirectory.Mesh` | 85 | 52 | `bookChange` 12, `pendingFiles` 11, `NodeReports` 4 |

Two rules that had been comments are now structure. Every write of a record passes `RecordStore.putRecord`, so none can miss the importer's filter. The functions that edit the next address book belong to a
`bookChange`, which exists only while the book's lock is held.

| Rejected | Why |
|---|---|
| Embedding the parts | No caller would change, but the outer type would keep its whole method set. |
| A package for each part | The copier, its refill and its repairer call each other, and the registry's tables share rows and definitions. Packages would have had to export those. So the compiler does not enforce these boundaries. |
| A part for votes, and one for coordination | Both advance the same `operation` and end it through the same functions, so each would have needed the whole `Coordinator`. |

**Cost.** I expected fewer lines, and the four packages grew by 330 lines, or 3%, because each part declares and receives its collaborators. Parts are fields by value, and the vote path has no new allocation or interface call.

**Check.** A build of the simulator hashed each schedule's trace together with the encoded bytes of every peer message and of every record written. The hashes were equal before and after for 300 seeds of the five kinds of schedule
(coordinator and registry) and for 500 (replica). The mutants of the moved code were rewritten, and all are still detected. The simulator does not use `meshdirectory`, so only its own tests and those of real processes check that split.
