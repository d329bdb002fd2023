# Approvers' signatures in receipts, and offline audits of the registry

## Problem

A model that played an auditor had the operator replace a 7-of-11 committee with one key of its own. The payment and its receipt both passed, and no outsider could tell:
a receipt listed public keys without signatures, and only auditors' identities could read the registry, online. The authority must be able to change committees,
so the aim is detection, as in Certificate Transparency. The options below were reasoned, not built, except for the chosen ones.

## Receipt version 2

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the signatures go | In the leaf that owners sign. Client and owner both take them from the request, so no message grows. | Appended by the client: removing them would leave a valid version 1 receipt. |
| Who verifies them | `Checker.Check`. The client does not: one of the deciding votes is honest, and covers the same bytes. | The client too: seven more verifications per receipt for nothing. |
| The group of an owner that is added later | It follows from the ID, slot × 1,000,000 + group, and from `replicas` and `addedOwnerCount`, which the CA states too. | The votes list their group's nodes. That was the first idea, but one stolen key from each of four groups would form a majority. An uncertified initial size fails alike: nodes 10 to 13 are two of each of two groups of six, and four of a grown group of five. |
| A certificate from before a growth | It counts in the larger group, which only needs more votes. A later one never counts in the smaller group. | Equal sizes only: receipts would stop between adding an owner and renewing the certificates. |
| Version 1 with `--registry` | Invalid; it stays valid without that option. | Checking the listed keys alone: whoever has the CA could forge a version 1 receipt that names the real approvers. |

## The export

| Question | Chosen | Rejected, and why |
|---|---|---|
| Content | Every entry. Nodes keep the whole log, so pruned epochs keep their definitions and their changes. | A snapshot: it has no signatures and no history, and its format is private to a release. |
| Access | A new public method, which fails during a restore of group 0. | Opening `ReadRegistryLog` to clients: it also serves unchecked local logs, and a log in the middle of a restore looks like a fork. |
| Evaluation | The verifiers' `State` and `verdict.Evaluate`, at each vote's log size, in one replay for all receipts. Later facts are reported. | At the export's end: every prune, revocation or quarantine would invalidate true receipts. At the smallest size only: a lagging vote would hide a fact that another voter had. |
| The baseline of a change | The previously registered epoch | The next lower number: the operator could register epoch 0, which would pass for the committee's creation. |
| Restore or fork | A later restore of group 0 explains a divergence only if it carried over the abandoned facts, with the epochs sealed. | Any later restore: the operator signs restores, and could erase its own epoch with one. |
| A receipt from an abandoned log | It needs an export from before the restore. `registry export` refuses to overwrite that one. | Evaluating it on the continued log, whose entries its votes do not name |
| An update with a false signature | `registry verify` fails. `receipt verify` ignores it, as verifiers do. | Failing both: one lying proposer could spoil all later receipts. |

An export has no signed tree head. The votes of any receipt sign one, so nodes got no second kind of signature.

## Cost

A live group of six held 20,000 signers and 2,000 committees of 350 epochs, with 24,000 changes, in 1,207 entries. The commands ran on four cores of an AMD EPYC machine at a load average near 30.

| Command | Seconds | Peak memory |
|---|---|---|
| `registry export`, 210 MB | 2.6, 3.6, 3.7; 5.9 over an earlier file | 73 MB |
| `registry verify` | 6.3, 5.5, 5.8; 5.5 for two files | 256 MB; 436 MB |
| `receipt verify --payload --registry` | 6.2, 5.1, 5.3 | 258 MB |
| Each of these on 3 entries | Under 0.04 | |

`BenchmarkReplayFile` has 100 groups, and takes 9.5 s. The state machine has 83% of that, most of it to place stripes, and JSON has 13%. A replay without placements
would be a second state machine, and a binary file would save little, so neither was built. The effect of the 449 more bytes per leaf on verifiers was not measured.
