# Who owns the state of the operator's commands

`Admin` had 115 methods, and 26 more through the embedded `Observer`, in one package. A report could sign an update or write the journal.
Four files replaced the addresses or the HTTP client, and six read or changed the journal's index.

| Package in `admin/` | Type | Owns | Methods (exported) |
|---|---|---|--:|
| `connection` | `Connection` | Addresses, TLS identity, timeouts | 24 (22) |
| `journal` | `Journal` | The files; it contacts no node | 17 (10) |
| | `Index` | What the file names say | 9 (5) |
| `logreader` | `Reader` | The genesis; builds states from the log and snapshots | 13 (6) |
| `markscan` | `Scanner` | Majority scans of marks | 6 (5) |
| `health`, `evidence` | Functions | Nothing | |
| `registryclient` | `Client` | The order of journal writes and updates | 23 (12) |
| | `Replayer` | One replay | 6 (6) |
| `report` | `Reporter` | Exposure, acceptances and the export's files | 6 (4) |
| `membership` | `Publisher` | Delivery of the address book | 6 (4) |
| | `Manager` | Changes of nodes and groups | 15 (8) |
| `retention` | `Pruner` | The selection of epochs | 7 (1) |
| `restore` | `Restorer` | The plan and its orders | 9 (1) |
| `authoritykey` | `Rotator` | The authority's generations | 5 (2) |
| `pki` | `Manager` | Identities and CAs | 13 (10) |
| `admin` itself | `Admin` | Opens and connects the others | 4 (4) |

| Choice | Rejected, by reasoning | Why |
|---|---|---|
| Packages | Types in one package | The compiler would not keep the journal's index or the addresses private. |
| Named fields in `Admin` | Embedding the parts | No caller would have changed, but `Admin` would still have offered every method. |
| `Journal.Reconcile` takes a function that fetches an update | A journal with a connection | The journal's rules are then testable without a node. |
| A restore passes its check to `NewMeshReplayer` | Replacing the replayer's `apply` field, as before | The field would have been exported. |
| The export takes epoch IDs | `SupersededEpoch` | `report` would have imported `retention`, which imports it. |

Two boundaries are weak. `Connection` has ten small methods that answer questions about the addresses. `meshdirectory.Mesh`, with the
authority's key, is shared by the five packages that sign or change the directory.
