# A resumed checkpoint answered from memory that was behind its journal

## Problem

One process of five returned to a checkpoint of its memory and `data/` that was 0.6 s old. Its declared journal had a later acceptance. `GetRecord` then listed no digest for
that key. Release e26886b compared a mapping of `anchor.bin` before every batch of events. Its successor compared the journal's modification time only before a
write, and every 2 s. A checkpoint taken during a commit also adopted the later modification time as its own (found by reading).

## Options

| Option | Result |
|---|---|
| `statx` of the journal before each batch | A system call on the event loop, and it cannot tell a write in flight from a later one. |
| Map a page of the journal | Direct writes evict it, and the location of the next frame is not fixed. |
| Increment a shared mapping | A write fault on a frozen file system blocks the thread without a system call, and so the garbage collector. |
| **Write a count to a second file after each commit, and read it through a mapping** | One buffered write of 8 bytes per commit, no sync, and no system call per batch. |

A higher count is one more signal of a disruption. So the existing read of the journal decides, and a false signal costs one recovery. The cost of the write was not measured.

## Tests

`TestCommitCountRevealsACheckpointOfTheMemory` failed before the change. The script that restores a process with ptrace failed once of once before it, and passed twice of twice after it.

## Limit

A checkpoint within the microsecond between the comparison and the write hides the signal. The journal's modification time then reveals it before the next commit.
