# Who owns the replica's state

`replica.Replica` had 99 methods in one package, and each could change any field. Three files set `KnownStale`, the sender of reports also saved the
cursors, and `Host` exported the flag `Active` and pointers to the stored vector and restore ID.

| Package | Type | Owns | Methods (exported) |
|---|---|---|--:|
| `records` | `Loader` | Queued reads, the decoded record | 6 (3) |
| | `Merger` | Every write of a record; re-checks | 3 (2) |
| | `Server` | Replies to coordinators | 7 (4) |
| `metadata` | `Store` | The stored value, and its lazy save | 7 (5) |
| | `Membership`, `Observations`, `Cursors` | One view of it each | 15 (14), 4 (4), 2 (2) |
| `witness` | `Reporter` | The schedule, the last report | 4 (4) |
| | `Server` | Answers to other nodes | 5 (4) |
| | `Survey` | One attempt's answers | 5 (4) |
| `rollback` | `Detector`, `anchor` | The machine's signals, open queries; the anchor | 10 (7), 4 (0) |
| `peerset` | `Reservations` | One attempt's replies | 9 (8) |
| | `Set` | Its fences and copies | 10 (10) |
| `catchup` | `Listing`, `MissingSet`, `Server` | Highest rounds | 3 (3), 2 (1), 1 (1) |
| `recovery` | `Recovery` | The incarnation, the steps, restore orders | 31 (11) |
| | `Server`, `addressCheck` | Answers to peers; the probe for stray copies | 2 (2), 5 (0) |
| `adoption` | `Checker` | The sample of a store without an owner | 6 (1) |
| `replica` | `Replica` | Which keys the node serves, and the order of a flush | 23 (20) |

The split cost 575 lines, from 2,033 to 2,608. Of `Replica`'s methods, 13 only forward.

| Choice | Rejected, by reasoning | Why |
|---|---|---|
| One stored value with three views | One key for each owner | That changes the disk format, and a salvage could then keep the cursors without `KnownStale`. |
| `rollback` gets three methods of `Membership` | All of it | It can mark a disk as stale, but neither clear that mark nor activate the node. |
| `peerset.Set` is nil until it is chosen | The flag `isFencing` | Five fields were valid only with that flag. |
| `Host.IsActive` follows from the stored `Recovering`, the error and the stop | A setter | It would be as open as the field, which four functions had to keep equal to those three. |
| `registry.Reader`, embedded in `State` | An interface; a wrapper | The first adds indirect calls to each vote, and both repeat about 40 signatures. |
| `Host` has no exported field, and 12 accessors such as `GetGroup` | Exported fields that are set once, which were the first choice | They kept about 400 expressions shorter, but only a comment forbade a write, and `logstore` and three tests did write. The accessors inline. `BindRegistry` panics on a second call. |

`Recovery` is still the widest. Its rules each read the incarnation, the attempt and the disk's status, so a further split would only move those behind getters.

## Evidence that nothing changed

After each step, the simulator's full traces of seeds 1 to 300 had the same SHA-256 as on the preceding commit. The 77 mutants that edit the replica or use
the host's accessors were rewritten where necessary, and all are still caught with 200 schedules.

These are the CPU seconds of five verifiers for 15 s at 3,000 certificates a second, with only these commits between the two builds. The machine had a load average
of about 90, so alternating runs differed by more than the builds could. Running both meshes at once gives them the same conditions.

| | Before | After |
|---|---|---|
| Alternating | 36.3, 41.5, 39.6, 27.6 | 43.2, 36.4, 38.4, 30.3 |
| At once | 16.0, 19.2, 21.5, 24.0 | 15.7, 18.6, 21.6, 24.0 |
