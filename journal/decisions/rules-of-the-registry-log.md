# Detailed rules of the registry log and of retention

These are the detailed rules, with their reasons, as of c936f9a7. [The manual](../../docs/registry-log.md) has the main ones, and [its restructuring](manual-structure.md) says why the rest are here.

## Registry log

Committees, lineage, seals, revocations and evidence form one hash-chained log that every node has in full on disk, and
summarizes in memory and in snapshots. Group 0
chooses each entry by Paxos, and gossip spreads it in a number of hops logarithmic in the group count. A Paxos promise covers all
later entries, so the owner that proposed last needs only one round trip and one commit for the next.
An owner leaves an entry to the proposer that has begun it, for a time that grows with the measured latency and doubles with each new ballot.
An acceptor rejects a second value for one ballot, which a silently reverted proposer may send. A proposer that meets two such values waits for acceptors until at most one can have been chosen.
An owner votes for an entry only once it has *archived* that entry's updates and proofs in `received-updates/`, outside its store.
Requests for known committees without new evidence never wait for group 0.

A node's TLS key shows only that a process is some copy of that node. So when a node accepts a connection, it sends a nonce to the sender's address in the
address book, and holds the connection's messages until the nonce returns on it. Peers must therefore be able to dial each other in both directions.
A node whose peers have moved takes their address book without that check, once none of the machines that the book displaces has answered for 6 s.

A message that depends on a prefix of the log names that prefix by size and hash. The receiver pulls it before it handles
the message. If two nodes have different hashes for one size, their logs have forked. That is expected only after a restore of group 0, which
abandons entries, so each tells the other the last such restore that it knows:

| The other node | This node, if active | This node, if recovering |
|---|---|---|
| Has a later restore | Holds all traffic, if the other is active. | Moves its store aside, and recovers from an empty one that inherits its proofs. That needs an active sender, or three of one group; fewer only block a cold start, until 20 s after they stop. |
| Has the same restore and is active | Holds all traffic: a *split view*. | The same. |
| Has the same restore and is recovering | Ignores it. | Reports a split view, but goes on recovering. |
| Has an earlier restore | Ignores it. | Ignores it. |

A node that has moved its store aside takes no entries from a log without that restore for 20 s, by which time its peers have been told too.
`restore` gives an owner of group 0 its order only once a majority of that group has the same log.

A recovering node's log is *unchecked* until its disk is trusted and a peer's fences have been compared with it, unless its last entry came from a checked log.
It may be that of a backup which was booted in isolation. No node appends entries from it, and none reaches `received-updates/` or the journal, until a restore of group 0 *approves* it.
An update that only unchecked logs or `received-updates/` have, and that the journal lacks, needs `--confirm-log`, unless it only adds parents or revokes signers, and a majority of group 0 has it. Until then `restore` approves and copies nothing.
During a restore, a node with a longer, unapproved log waits. Otherwise, a node whose unchecked log is longer than every trusted peer's asks them again after 2 s, and then sets its store aside.
That loses no chosen entry, because a trusted acceptor has it. An unvouched disk first needs a majority of group 0 to show that its last entry is not chosen, and in a cold start waits for the operator.
For the same reason, no recovery keeps or copies a Paxos value that a known-stale disk has accepted. In a restore, the archives have its updates and proofs.

Between a group's restore order and that restore's seals, a disk that missed the order may bring a longer, abandoned log. The group's owners then append
only entries from an active owner of group 0, or from a node that is past the restore. An active owner of group 0 proposes any other entries by Paxos,
so the late disk's log is either chosen or shown to have forked. A node that joined the restore after its order counts as recovering in the table.

Each stored entry names its predecessor's hash, so entries behind a damaged one cannot continue another log. Their proofs are submitted again. If peers fill the gap, those entries rejoin
the log at once, or are erased if the node has a restore order or is active.

Entries of a884166 have no such hash. A store that may have been salvaged, or has written 1 TiB, therefore *withholds* such entries after group 0's last restore, and is not trusted meanwhile.
It appends them once a node without such a tail has them, or the Paxos registers of a majority of group 0 have reached them. If neither confirms them, the disk counts as stale. It keeps its records when it drops the tail.

A record is stored under
its epoch's index in the log. If a salvage has lost that epoch's entry, the record is an *orphan*, and no peer copies it. A restore of group 0 skips 2^20 indexes to avoid the orphans',
and one more for each second since the log's last restore, to avoid those of an erased restore's epochs. It also skips every orphan's index that a node reports. When the log does assign an orphan's index, as in a refill or a restore's replay, the node checks an orphan's signatures against the new epoch, and moves its store aside if they are another epoch's.

A fact that lowers a weight (evidence, a revocation, a seal, a late parent) is *pending* until W owners of every affected group durably
hold it. That wait is the *barrier*. Group 0 then appends a *marker* to the log, which makes the fact *stored*. New proofs are also gossiped ahead of the log,
and a node stops counting the signer as soon as it has one.

Proofs are verified in batches off the event loop, and a message that carries a new one waits for that check. A node that finds a conflict in its
own record saves the proof and stops counting the signer at once. It gossips and proposes that proof only after the same check.

A barrier may have to reach every group, so the proposer uses the other owners of group 0 as *relays*. Each relay asks the owner at its own slot in every
affected group, and forwards the replies to the proposer, which counts them. After 100 ms the proposer asks the missing owners directly. Heartbeats open
these connections in advance.

After the first enrollment or rotation, every signed document carries the chain of keys that authorizes its signer. The log and the
address book each keep the longest chain that they have seen, and a node rejects a document whose chain does not extend both.

## Lineage and weight

`qcmesh lineage A B` prints the paths from two signers to their shared ancestor; `--graphviz` draws them. A verdict's `sharedAncestor`
is also a nearest one, unless the related members have over 4,096 parent links above them; it may then be the oldest one. All verifiers name the same ancestor.

Simpler rules fail when an ID has several parents:

| Rejected rule | Failure |
|---|---|
| Count all roots | A single signer that declares seven roots has weight 7. |
| Count the fewest roots that cover all signers | Three signers, each pair of which shares its own root, have weight 2. |
| Count connected components of the graph | Any third party that derives from two banks merges them. |
| Count connected components of the signers | Removing a signer that links two others increases the weight, so a refusal would not be final. |
| Pick unrelated signers greedily | A first member that is related to seven independent ones gives weight 1 instead of 7. |

## Retention

The command seals and prunes every epoch that was *superseded* longer ago than the age `--older-than`: a higher epoch of its committee had its first acceptance.
Choose an age that covers step 2 of ending an epoch, and the time for which you want `record` and `evidence exposure` to answer.
Finish reconciling an equivocation before its epochs reach that age. The command needs a majority of group 0.
It skips each committee with an unpruned epoch on a group that has no majority, prunes the others, and exits 2.

Ages come from the verifiers' records and clocks, and the lowest in a group counts. A node that is a second behind half of its running group, or a minute ahead of all of it, dates its marks by the others' clocks.
An age in `m` alone is an error, because it may mean months.
The age `0` needs no acceptance, so only the last row below applies to it.

| The command keeps | Why |
|---|---|
| An epoch with an acceptance or a re-check within the age, the epoch that a committee used last, and their committee's later epochs, with a warning | They may have been registered ahead, and be in use or still to come. The time of a re-check is rounded up by at most the release's age and a week, or by up to a day if there are thousands an hour. |
| An epoch that is partly pruned but not entirely sealed, and its committee's later epochs, with a warning | The prune may have removed the marks of its last use. Seal the epoch to let it expire. |
| An unsealed epoch whose used successors are all sealed | They may have been mistakes. Seal the epoch to let it expire. |
| An epoch that was registered after its successors, until it or a later registration has an acceptance of that age | It may be new. |
| A committee's highest unpruned epoch, and its highest that is not entirely sealed | Nothing replaces them. End a dissolved committee with `seal` and `prune` lines. |

The command *suspends* the selected epochs, checks them again, and seals only those that are still unused. During that check their requests get `hold`.
A registry change to one of their committees repeats the check. A committee that changes during five checks is skipped too.
If the command is killed during a check, the epochs hold until its next run, so run it again. After an export it repeats the check, and a warning names each sealed epoch whose records it keeps.

With `--export-directory` the command seals the epochs, writes a new file `acceptances-TIME.jsonl`, syncs it, and only then prunes. If it cannot
read all marks of a majority of each group, it writes no file and prunes nothing. It never replaces a file, so after a kill two files may share lines.
Back up the directory, because its files are the only remaining copy. It needs room for three times the export, which has about 1,700 bytes per line with seven signers, in no particular order:

A line is a digest that may have been accepted, as in `possiblyAcceptedDigests`, with the signers on which owners relied and the earliest request.
The line does not prove an acceptance; a receipt does. It is a certificate, so it can prove a later conflict. A warning, and `incompleteEpochs` with `--json`, names epochs that had already lost records to a restore or a prune.

## Listing acceptances

The times are the owners', so let consecutive periods overlap by a minute. The list is incomplete for the same reasons as an exposure, but only if the period may have a lost release:

| Cause | It counts if `--since` is not after |
|---|---|
| A prune | The latest pruned release of any committee, which the command prints. An owner with a new or repaired disk, or one that was upgraded after a prune, assumes the time of that start. Once a group is retired, every prune counts. |
| A restore | One hour after the last restore |

## History

Every verifier keeps the whole registry log on disk, and in memory only what follows from it:

| Item | Memory |
|---|---|
| An epoch in use | About 1 KB. Beyond two per committee, a verifier caches 4,096. |
| Any other epoch that is not entirely pruned, sealed or not | About 85 bytes, and 55 more if its members differ from the previous epoch's |
| An entirely pruned epoch | Nothing if it continues a run of consecutive numbers with the same members. Otherwise about 5 bytes, and 3 per changed member. |
| A signer, a proof or a log entry | About 150, 450 and 50 bytes, permanently. A new key for every epoch therefore adds 150 bytes per member. |

So prune whole epochs once you no longer need their records. Such an epoch is *compacted*. It keeps its definition: a certificate is
still refused with the status of each signer, the same `committee` line changes nothing, and another one is an error. It loses its
groups, and the first undrained groups answer for it. New facts do not wait for those groups, so the weight in such a refusal can lag behind new
evidence or a late parent until gossip arrives.

A verifier starts from a *snapshot* of this state, and replays only the later entries. It takes a new snapshot whenever those
entries reach a quarter of the last snapshot's size. It replays the whole log instead after a salvage, at its first start after an upgrade that changed the snapshot
format, and if the snapshot fails its SHA-256 or does not end with the stored entry's hash. An empty disk also replays the whole log, from its peers.
Commands download the snapshot whose SHA-256 a majority of group 0 reports.

## Placement

An epoch's decision keys are divided into `stripeCount` *stripes*, each served by one group. Registration assigns them to the distinct undrained groups
with the fewest stripes. Stripes of entirely sealed epochs
do not count, and a hash breaks ties. A hash of the decision key selects the stripe. An epoch keeps its groups until it is compacted: added groups get
traffic, and drained groups lose it, as committees start new epochs.

## Cost

A verifier resolves a committee's lineage at the committee's first use, so later certificates do not traverse it.
`go test -run '^$' -bench . -cpu 1 ./internal/model/lineage ./internal/model/registry` measures that step, a late parent and a replay of the log.

One shape of lineage is slow. If a committee's members each descend from eight or more roots, and their families are connected through an ID
that has children, the first use of that committee may read all their ancestors, and so does the first after a late parent.
A verifier runs these traversals in the background, one at a time. Only the requests of those committees wait.
