# The default stripe count

The full mesh sustained 47% of linear, against a goal of 80%. The busiest group saturates first, so it may carry at most 1.25 times the mean.

The table has that ratio for the real placement of 2,000 committees and the load generator's Zipf weights, in which one committee has 17% of the traffic.
It is computed, not measured, and each range covers 55 choices of which committees are the busy ones. Load runs on 120 groups gave 3.1 for 8 stripes and 1.4 for 32.

| Groups | 8 stripes | 16 | 32 | **48** | 64 | 120 |
|--:|--:|--:|--:|--:|--:|--:|
| 30 | 1.33-1.65 | 1.15-1.24 | 1 | 1 | 1 | 1 |
| 60 | 1.85-2.46 | 1.34-1.68 | 1.15-1.24 | 1.06-1.09 | 1 | 1 |
| 120 | 3.06-4.23 | 1.89-2.46 | 1.35-1.69 | 1.19-1.35 | 1.15-1.25 | 1 |
| 200 | 4.67-6.62 | 2.66-3.62 | 1.70-2.18 | 1.40-1.72 | 1.26-1.51 | 1.12-1.20 |

48 is the smallest of these that can meet the goal at 120 groups. More was not chosen, because each stripe has two costs:

- A node sees more signers: about 8,000 of 20,000 with 48 stripes, against 1,300 with 8, and a signer's table takes 4.6 KB. The nodes of a host
  therefore share a bound on tables, which is 8 MiB each for 600. Its effect on RSS was not measured.
- Evidence waits for every group that serves the signer. For a signer in four committees that is 87% of 120 groups, against 24%.

## Where a saturated node spends its CPU

Two profiles of one-thread nodes with 570 to 950 client connections, from just before 2c19777. They have only 140 and 220 samples, and a single figure is from the first.

| Work | % |
|---|--:|
| Signatures, with table builds | 23 to 30 |
| System calls, half of them socket writes | 18 to 22 |
| Encoding and decoding | 17 |
| Merging records, with index lookups | 11 |
| Handling merge replies and answering | 6 |

With five nodes on each 8-vCPU machine, five groups reached a p99 of 267 ms at 90,000/s while a node used only 60% of a core. The two
processes of the test network's tunnel used 66 and 77%, so it limits that fleet about as much as the verifiers do.
