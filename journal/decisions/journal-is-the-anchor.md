# The commit journal is the anchor

## Problem

Release e26886b made a commit durable, then synced `anchor.bin`, then renamed a marker and synced its directory. `strace` of one node of five, under
`qcmesh load --committees 20 --signers 220 --rate 100 --duration 10s`, showed the three syncs. Large commits also bypassed the journal, which lived in `data/`.

| Calls of that node | e26886b | This design |
|---|--:|--:|
| Journal writes that are their own sync (`io_uring_enter`, `O_DSYNC`) | 1,167 | 1,184 |
| `fdatasync` of the journal, when it grows | 0 | 8 |
| `fdatasync` of `anchor.bin`, and `fsync` of its directory | 2,282 | 0 |
| Syncs for segments and checkpoints | 27 | 32 |
| Syncs per commit | 2.9 | 1, and 0.03 in the background |

## Measurements

Five nodes and the generator on three vCPUs of a machine with a load average near 70, alternating runs of 8 s. Only the pairs are comparable.
The second build also has the new recovery protocol.

| Rate | | e26886b | This design |
|---|---|---|---|
| 333/s | p50 ms | 10.3, 3.2 | 3.5, 1.5 |
| | p99 ms | 39.3, 19.5 | 12.0, 8.8 |
| | Verifier CPU µs per certificate | 4,158, 4,664 | 2,967, 2,463 |
| | Journal size | | 5.5 and 5.8 MB |
| 5,000/s | p50 ms | 15.1, 16.8 | 5.0, 7.4 |
| | p99 ms | 48.2, 51.8 | 18.4, 34.2 |
| | Verifier CPU µs per certificate | 361, 359 | 373, 380 |
| | Journal size | | 20.1 and 18.7 MB |

At 5,000/s the CPU did not fall. Faster commits are smaller, and there were about twice as many.

## Options

Latencies are medians of 300 writes, in three runs on the same machine. Options without a number were rejected by argument, and not built.

| Question | Option | Result |
|---|---|---|
| Damaged or torn last frame | One copy: a direct write of 4 KiB | 363, 186, 178 µs. Damage passes for a torn write. |
| | **Two copies in one write: 8 KiB** | 266, 191, 226 µs, which is within the noise. For a commit of 32 KiB: 230, 276, 319 µs against 264, 176, 462. |
| | A second write that confirms the frame | Two syncs. |
| Space | Append and `fdatasync` | 536, 466, 858 µs for 8 KiB. Used only to grow, in steps of 256 KiB. |
| | A new file per checkpoint or start | It writes each byte again as zeros, and cannot start on a full volume. A resumed process would read its old file, and see no later frame. |
| | **One file that is renamed and reused** | A killed process's direct write can land late, so the lock that waits for it is back. |
| Large commit | Split it, or wait for room | A batch can end only at the end of the buffer, because positions include its padding. So waiting alone can deadlock. |
| | **Wait for the running checkpoint, then extend** | Still one write and one sync. |
| The disk's hash | Recompute it from the segments | A salvage would lose it, and with it the repair of a disk from peers. |
| | **Store it in the manifest at each checkpoint** | Two more background syncs. A damaged last batch can no longer pass for a torn one. |
| Findings of a start | In the manifest | A second rollback of `data/` erases them. |
| | In a header that is rewritten | Two more syncs, and a damaged new header would fall back to the old one. |
| | **In every frame** | The header never changes, and clearing them is one frame. |
| Older `data/` that the remaining frames could complete | Complete it | Whether a restored backup is stale would depend on the traffic since. |
| | **Only from the last checkpoint** | A start and a stop each move that base. |

A new segment keeps its predecessor's salt. A frame's records have their checksums before the background checkpoint decides to rotate.

## Putting the latest data back

A node on an old `data/` acknowledges fences and reservations. If the latest `data/` returns and matches the kept journal, it lacks them. The old journal cannot
take them, because it must stay unchanged. So the start reads the replica's last state from the newer journal, and is known stale if that is overwritten.
A pull of 400 KB of registry did overwrite it, so the store now repeats that record in each commit until the release. A repetition by the caller after every 64 KiB could be outrun by one large commit.
The old journal is deleted before the frame that clears the findings, and both precede the activation.

## Wrong guesses

- The checkpoint first did not sync the journal's directory. The crash test then kept the second of two renames and lost the first, which left two journals.
- A segment that is longer than the journal's end proves that the journal is old. But the first release preallocated segments, so a sealed one can overlap later
  positions. An upgraded node that was killed then salvaged its store. Only the test with killed processes found it, and the check now starts at the active segment.
- A start on another node's old store upgraded it with this node's new journal. Both nodes were then stale, although the start was refused.
  A start that writes nothing now removes its new journal again. It first undid its change to the manifest at the stop, which a kill skipped. The manifest now changes at the first write.
- Any journal beside a store of an earlier release was a mismatch. A first start on an unmounted `data/` then made the real store stale for good.
  The journal of an empty or shorter store now counts as an interim one, until its recovery ends.
- The first commit after a release started a checkpoint, to get the activation into `data/`. A kill can precede that checkpoint, and another commit can take it.
  A first start that then lost its journal counted as new. The checkpoint of the release itself now ends that.
- A start without the journal only postponed its checkpoint. See [the loss that followed](../bugs/start-without-journal-moved-the-store.md).
- Commits first waited only when the journal was full. After a small checkpoint they could fill all the rest, and the next one then had to extend the file,
  also on a full volume. A test failed so in 1 of 10 runs. They now wait once they fill half of it.

## Limits

[A later format](journal-units.md) removed the first and the last of these, and [the change time](journal-identity.md) is now used.

- Damage to both copies of the last frame is a torn write.
- An overwrite of the running journal is noticed by its modification time, or by the scrubber. One within the same timestamp as a commit is not noticed at once.
- A backup that is copied over both directories keeps the journal's name and birth time, if the node was killed before its next checkpoint. That is at most 12 s after a commit.
  The file's change time would reveal `cp -a`, but so does a `chown -R` or a relabeling, which container runtimes do at each mount. Every such restart would need a statement.
- A truncation is not noticed if it removes only frames that have extended the file. Recording the new size below the old end would take a second sync for those commits.

## Cost on a quiet machine

`docs/performance.md` has the alternating runs of 87decfc against e26886b. An earlier set at c385a26, with the verifiers confined to 24 of 32 vCPUs and no IFMA, separates the one sync from the sixth owner.
CPU is in µs per certificate. The host withheld 2.8% in the second round of c385a26, and at most 0.4% otherwise.

| Rate | Build, group size | p99 ms | CPU | Syncs of the journal per certificate |
|--:|---|---|---|---|
| 333 | e26886b, 5 | 4.4, 4.2, 4.7 | 6,807; 6,386; 7,490 | 5.3 |
| | c385a26, 5 | 2.4, 2.9, 3.5 | 4,299; 5,105; 4,458 | 5.2 to 5.3 |
| | c385a26, 6 | 2.5, 2.7, 2.5 | 5,538; 5,897; 5,345 | 6.3 |
| 3,000 | e26886b, 5 | 10.7, 8.4, 11.1 | 1,607; 1,524; 1,658 | 1.1 to 1.2 |
| | c385a26, 5 | 3.6, 3.9, 3.8 | 2,040; 2,216; 2,042 | 2.2 to 2.4 |
| | c385a26, 6 | 3.7, 4.5, 4.2 | 2,359; 2,592; 2,434 | 2.6 to 2.8 |

One sync was expected to save CPU at every rate. At 3,000 a second it costs about 30% more: the slow commits of e26886b batched twice as many certificates. Batching that adapts to the load is the remedy, and is not built.
