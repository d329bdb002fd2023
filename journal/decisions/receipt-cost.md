# Why a receipt doubles the CPU time

## Problem

With [prechecks](client-prechecks.md), a plain certificate became cheap, and one with a receipt did not. Six owners and 20 clients shared three CPUs with AVX-512 IFMA, on a busy machine:
`qcmesh load --rate RATE --clients 20 --signers 2000 --committees 200 --conflict-rate 0 --receipts`, in runs of 5 s. At 1,000 a second the verifiers took 780 to 850 µs per certificate without receipts, and 1,650 to 1,830 with them.

| Extra work at 1,000 a second, from one owner's profile | µs over six owners | Why it is needed |
|---|--:|---|
| About 48 peer messages | 500, the remainder | Each owner [merges at a majority](../bugs/receipt-across-a-quarantine.md) before it signs. Most of this is system calls. |
| Six checks of the signatures | 270 | An owner signs nothing that only a client has checked. |
| Six signatures of a batch | 80 | |

At 3,500 a second the messages share their writes, and the profile is flat: checks 26%, handling the messages 21%, system calls 18%.

## Options at the verifiers

CPU µs per certificate, in three alternating runs. Each block is one series; the machine's load moved all of its figures by about 10%.

| Design | 333 a second | 1,000 a second | Messages at 333 |
|---|---|---|--:|
| **All owners, each with all peers** | 2,805; 2,985; 3,182 | 1,652; 1,694; 1,830 | 58 |
| The client asks five owners | 2,342; 2,722; 3,222 | 1,527; 1,697; 1,705 | 50 |
| The client asks four | 2,134; 2,393; 2,987 | 1,402; 1,530; 1,586 | 40 |
| **All owners, each with all peers** | 2,803; 2,830; 2,988 | 1,609; 1,630; 1,660 | 57 |
| An owner merges at four peers | 2,766; 2,777; 2,887 | 1,359; 1,516; 1,562 | 46 |
| An owner merges at three | 2,544; 2,687; 2,875 | 1,467; 1,499; 1,504 | 35 |
| **All owners, each with all peers** | 2,824; 2,870; 2,967 | 1,629; 1,700; 1,701 | 58 |
| The merge waits for the owner's commit, and shares a write with its replies | 2,602; 2,724; 3,070 | 1,648; 1,721; 1,727 | 58 |

The wrong guess was that CPU time would follow the messages. A third fewer saved 10 to 15%, because an owner wakes about as often for three messages as for five.

None is kept; the patches are `bench/rejected/receipts-*.patch`. With two owners in each site, the four that remain after a site's loss all need one another, so only the complete graph hides that loss at once.
Each omission therefore trades 5 to 15% of the CPU time for a fallback after 100 ms at the client, or 25 ms or more at an owner, and p99 ranks first. That cost is calculated: on these CPUs p99 was too noisy to compare.

Two larger gains would change what a receipt means, and were not built:

| Option | Gain | What it gives up |
|---|---|---|
| Owners sign a prechecked certificate unverified, if every signature is counted | The six checks | A lying client would get signed votes, although the offline check rejects their receipt. |
| An owner announces its endorsement, without being asked | Half of the messages | The announcement may precede the request, so a vote could follow a stored quarantine. |

## The offline check

`Checker.Check` verified the signers' signatures one by one, which was half of a checking caller's time. It now verifies them as one batch, and one by one only to name an invalid one.
ZIP-215 makes both give the same answer. `BenchmarkCheckSevenSigners` took 249, 234 and 232 µs before, and 197, 192 and 186 after.
