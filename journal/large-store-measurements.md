# Large stores, measured at size

`bench/cmd/largestore --days 90 --target-directory /dev/shm` on a quiet machine with 32 cores, without AVX-512 IFMA. Five stores with 182,000 epochs and ten signatures per decision
share one disk, as hard links. The refilled store and the export go to a tmpfs. Every verdict was checked, and 20,000 records of the refilled store.

## Results

A cell has a run just after f451ead, and one at 3b06b63, which has faster signature checks and bounded readahead. The second run at 1 million gave no output; see the last section.
The shrunken store has 3.6 million decisions in 39,139 files (`build-variants.sh`), at e807ce9.

| Decisions | 1 million | 10 million | 50 million | Shrunken | a884166, 10 million |
|---|--:|--:|--:|--:|--:|
| Empty disk: first vote, s | 1.77 | 1.83, 1.59 | 1.99, 1.90 | 2.20 | 32.4 |
| Refill, MB/s | 127 | 241, 254 | 263, 264 | 185 | 249 |
| Damaged segment: first vote, s | 1.77 | 1.79, 1.76 | 1.73, 1.76 | 1.81 | |
| Read for that, MB | 195 | 292, 301 | 252, 278 | 69 | |
| Group restart after a refill, s | 0.70 | 0.72, 0.47 | 0.85, 0.84 | 2.04 (after the damage) | 60.7 |
| Group restart during a refill, s | 1.80 | 0.85, 0.66 | 2.05, 0.84 | 1.35 | |
| Exposure, cold, s | 0.39 | 0.63, 0.62 | 1.48, 1.60 | 2.48 | 12.2 |
| Exposure, warm, s | 0.26 | 0.27, 0.31 | 0.33, 0.38 | 0.95 | |
| Retention's check, s | 1.30 | 1.31, 1.26 | 1.51, 1.46 | 1.60 | |
| Prune command, s | 1.55 | 1.74, 1.62 | 1.99, 1.68 | 2.05 | |
| Written, % of the freed bytes | 0.7 | 0.9, 9.4 | 51.7, 1.0 | | |
| Export, MB/s | 3 | 24, 22 | 36, 42 | | |
| Idle RSS, MB | 94 | 90, 166 | 95, 171 | 192 | 76 |
| Idle descriptors | 50 | 153, 156 | 609, 632 | 2,079 | 152 |
| Idle CPU, % | 1.4 | 1.3, 1.2 | 1.6, 1.6 | 1.6 | 0.8 |
| Normal p99, ms | 3.4 | 3.5, 1.9 | 3.8, 2.1 | 2.4 | 3.7 |
| p99 in an exposure | 4.7 | 4.6, 4.0 | 4.3, 4.1 | 3.8 | 11.3 |
| p99 in the check | 5.1 | 5.1, 4.5 | 6.3, 4.8 | 4.7 | |
| p99 in a prune | 4.0 | 4.2, 3.3 | 5.5, 3.5 | 5.8 | |
| p99 in an export | 6.0 | 4.8, 6.7 | 4.3, 5.0 | | |
| p99 in a repair | 6.4 | 7.0, 5.8 | 7.6, 5.8 | 7.3 | |
| p99 in a refill | 27.8 | 11.7, 7.7 | 11.0, 7.4 | 5.1 | 7.9 |

The later commit builds the key tables of 20,000 signers in advance, which probably explains its RSS. Its normal p99 fell by more than the p99 during jobs, so most ratios got worse.
a884166 selects epochs by the time of their registration, so this program cannot make it prune.

With the refilled store on the same disk, 10 million decisions came at 216 MB/s, with a p99 of 7.4 ms against 2.4. That disk wrote 2,018 and 2,122 MB/s, and a tmpfs is little faster as a target,
so the disk is not the limit. Before it, 150 s of load alone, with their index flushes, had the normal p99. That run's first start, on stores without a registry, took 8.9 s where the others took under 1 s. The cause is unknown.

**Conversion.** a884166 wrote and ran a mesh with 10 million decisions. On e807ce9 it was ready after 0.41 s, and all five stores were converted after 32.9 s. The p99 was 5.7 ms meanwhile, and 2.5 ms afterwards.
Stores of bbf142f were not measured at size.

## What looked like growth

| Observation | Explanation |
|---|---|
| A prune wrote 51.7% at 50 million | The figure has everything that the node writes beyond the baseline's rate. The 113 MB match this store's newest run, of 116 MB, so the prune's flush probably made an ordinary merge due. Where that run was merged beforehand, no large run changed, and the prune wrote 0.6%. The 9.4% was not examined. |
| A cold exposure takes four times as long at 50 million | By the fill's layout, its 9,000 releases are in about 180, 2,400 and 9,000 separate ranges of the log, which are read one after another. So the time should stop growing at one read per release. Those reads now overlap; see mark-scans.md. |
| The shrunken store wrote 140 MB in a prune | Manifests do not shrink, and the benchmark missed most of its small deletions. proportional-pruning.md has the figures for such a store. |
| The shrunken store restarts in 2 s | In a tmpfs on four busy cores, a node was ready after 1.05 to 1.14 s in six restarts, and the verdicts came after 1.6 to 2.8 s. The rest is probably the client's back-off, of up to 1 s. |

## Evicting descriptors

With 31,690 shrunken files, an exposure opens a segment for almost every release, as it would at 90 days. Each open searched all 2,048 descriptors for the
least recently used, under the pool's mutex. It now compares 16. Three alternating rounds, five nodes on four cores of a busy machine, in a tmpfs, with the median of three exposures each:

| Eviction | Exposure of 8,900 releases, s |
|---|---|
| All descriptors | 0.88, 0.92, 0.96 |
| **A sample of 16** | 0.53, 0.53, 0.64 |

## A run that did not end

The second run at 1 million, at 3b06b63, had not ended after 120 s, where the first took 91 s. It then ignored SIGTERM, and its output was lost in a pipe. Its CPU time was that of a nearly complete run.
The benchmark ignored the signal only while it waited for a verdict, so a request may have stalled, probably after a group's restart. Those waits now end with an error that names the step.
The same commit then made 64 group restarts on four busy cores, 13 of them during a refill, and no request took more than 3 s.

The guess of a restart was probably wrong. With the prune and damage steps too, 3b06b63 stalled in the first attempt at that size, and a stack trace showed the damage step waiting for a verdict.
That step requests the key of the first record of the segment two thirds into the log. At 1 million decisions and 182,000 epochs, that is near the start of the registry's records, and this segment began with a metadata record.
The benchmark read its space, 4,294,967,289, as epoch 2,147,483 of a committee. No such epoch is registered, so the client retried, within its deadline of ten minutes.
The step now selects a segment that starts with a retained decision, and five runs of five ended. The lost run's output cannot confirm that it had this cause.

That SIGTERM was ignored proves no stall either. `timeout` signals the nodes too, and 3b06b63 then waited for their verdicts in three of four runs of restarts. The later benchmark ended within 0.5 s in all four.
In 38 more group restarts on two or four busy cores, no request took more than 4.1 s.

## At d22199f, with IFMA

docs/performance.md has one run per size. With overlapped reads, a cold exposure took 0.40, 0.40 and 0.54 s at 1, 10 and 50 million, which is within 1.5 times.
p99 reached 20 and 22 ms in two prunes and 53 ms in one repair, far above the earlier runs on the other machine. The cause was not isolated.
A time limit of 470 s ended the run at 50 million during its second refill, so that run has no export and no audit of the store.
