# Splitting `recovery.Recovery`

**Problem.** One type had 146 methods in 23 files. Any of them could change the stored fences, the disk's trust or an attempt's replies, so no rule could be checked by reading one file.

**Method.** Each part took its state with it, and none has a pointer to `Recovery`. The parts that need nothing private of the disk became packages.

| Type | Methods | Owns |
|---|--:|---|
| `Recovery` | 59 | The handlers, and the decisions to begin, repeat and end a recovery |
| `ownDisk` | 34 | The stored state, of which it is the only writer after `JudgeDisk`; the trust; a restore's order |
| `peerset.Set` | 31 | One attempt's reservations, and the counts of owners |
| `incarnation` | 14 | The current incarnation, its early votes, and what its disk had before |
| `fencing` | 13 | One attempt's fences, and the progress of their copies |
| `run` | 12 | The waits that outlast an attempt |
| `witness.Reports`, `Query`, `ResumeDetector`, `Reporter` | 12, 10, 5, 3 | Received reports; a recovery's answers; an active node's queries; sent reports |
| `addressCheck`, `acceptorCopy`, `proofPages` | 6, 5, 2 | The probe of the own address; the peers' Paxos registers; served proofs |

A part that finds a reason to stop or restart returns it, as `ResumeDetector.CheckReply` does. A callback would have let a part replace the attempt that owns it.

`ownDisk` is no package, because four other types read its stored state, and `JudgeDisk` shares its format with the readers of earlier releases. The exported methods did not change.

**Check.** The simulator's whole traces, with each node's status text added after every event, were identical before and after for 80 seeds of each of five kinds of schedule, and for every scenario.
The mutants in the moved code were rewritten and run again.
