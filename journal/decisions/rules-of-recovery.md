# Detailed rules of recovery and storage

These are the detailed rules, with their reasons, as of c936f9a7. [The manual](../../docs/recovery.md) has the main ones, and [its restructuring](manual-structure.md) says why the rest are here.

## How many owners it reads

| Group size | Enough, counting the recovering owner |
|---|---|
| 6 | Four trusted owners, or five that are not replaced, of which three are trusted |
| 5 | Three trusted owners |
| Any N | A trusted majority. For an even N, also a trusted half among one more than a majority. For N = 2, also the active peer. |

These are minimums, and are checked again on the peers that were copied. A recovery waits up to 250 ms for further answers, or 1 s without an active majority, which is a *cold start*.
A cold start copies every owner that has answered, except known-stale ones that it does not need. If it can do without an owner whose whole log
it must compare, as after a salvage, it waits 1 s for that. Without an active majority, a restore order replaces the counts, and needs every owner.

An untrusted disk may be from a rehearsal, so no node takes registry entries or an accepted Paxos value from it. An unvouched owner that has either
does not count until its peers have the entry, or until `resume`. It also waits for `resume`, or for the entry, if its peers have two values for one ballot and it may have lost its vote for either.
A disk that does not match its journal also forgets its fences of other owners.

An owner is *replaced* if it lacks the journal with which its disk last ran, if a peer has fenced it for an incarnation that its disk did not start, or if its group was restored without it.
So is an unvouched disk whose last incarnation an active majority does not know. The owner stores that before it sends a fence, which would hide the other disk's.

## First start

New disks are trusted only if every owner answers and none has seen an earlier disk or an epoch of the group, and they count only in a recovery that fences at every owner. A group also asks group 0 and its witnesses for such an epoch,
and group 0 asks the next and the last group for any registry entry. A majority must answer from active or trusted disks; new ones count too if all owners answer. Otherwise `up`, `registry apply` or `topology activate` signs a statement in their place, unless `admin/` records an epoch there.
After an interrupted first start two groups can wait for each other, so a group that needs its unvouched disks asks for `resume` before its new ones are confirmed.
Group 0 with an empty log becomes known stale if a node beyond its address book announces entries, because it was then installed again from older files.

## Copying records

A node reads a peer's write-ahead log from a stored cursor, compares a keyed 64-bit fingerprint per record, and fetches the records that differ.
A cursor counts only as far as its peer remembers serving it, because a silent owner reuses positions.
Active nodes do the same continuously, as *anti-entropy*. Two conflicting statements thus become evidence even if each reached only one owner.
An owner that lacks a mark which a read is about to return fetches that record at once.
A copy's requests grow while replies arrive within 500 ms, and shrink otherwise, so a slow link does not fill with duplicate replies.

## Refilling an empty disk

An empty disk does not compare the records of a log of 8 MiB or more. The first trusted peer with such a log to answer its fence, the *source*, names its log so far as an *export*.

1. The node *imports* the export unchanged, in batches of up to 16 MiB that bypass the journal. It joins only the records with new conflicts or void marks, and those of keys that it has written itself.
2. It copies what the source has written since. It then *covers* the export: it has joined all of those records.
3. It copies each other peer's log from the cursor that the source had at the export.

Every complete copy of a log passes on the latest eight exports that its owner covers. A peer that covers the export skips the imported batches when it copies the refilled log.

It ran at about 500 MB/s on one machine, which would be 100 minutes for 90 days of records. The import resumes after a restart of either node, and `status` shows its progress. It gives way to ordinary copies if the source has lost a part of the export,
or does not answer for 3 s plus 10 s per GiB, at most 30 minutes.

## Early votes

A copy takes time in proportion to the store. After 250 ms of it, a node that has everything else from enough peers deletes any earlier journal, and votes on each key that it has *read*
from enough of them, by the same counts. It reads a key in one of two ways:

| The key | The node | If peers then fail |
|---|---|---|
| Is above the highest round that those peers list for its epoch, once they have fenced the node. They list up to eight enormous rounds separately. | Votes at once. | It goes on voting. |
| Is any other: a re-check, or a random round | First copies that record from them, in one more round trip. | It holds the key unless enough remain. |

The node is still recovering. It is not ready, its disk keeps its trust, and no peer counts it as active. It answers no scan for marks, and has no vote
in the registry log, so registry changes and quarantines need an active majority. A restore has no early votes.
What it has read is not stored, and ends with its incarnation. It takes a new one if its disk turns out to be stale.

## Why it is safe

**An early vote is that of a recovered owner.** Seen for one key, the node has made every step of a recovery: each peer that it counts has answered about that key after its latest
fence reply, in the same start, and with the registry entries that justify a pruned record. The argument above therefore holds for that key. For other recoveries, a stale disk stays stale until it has
every key, and a trusted one has all that it acknowledged, early votes included. It reports to its witnesses, and stores where each such incarnation ended.

**A refill has read every peer that it counts.** The source had joined each peer's log up to its cursor, so a store that covers the export has too. Each peer checks that cursor against what it has served to the source.
An export's ID depends on the importing node's request, so a reverted source cannot give it to other records. Pruning may move a record behind the export, and a rollback may move it back.
So the node names the end of the moved records in each request, and a log that lacks that end supplies nothing more. A salvage that cannot name its losses ends all coverage.

**A rollback of `data/` is always noticed.** Nothing is acknowledged before the journal has it, and a disk is known stale unless its log ends within the journal, with the same hash.
The hash also exposes a backup that was booted in isolation and has grown as long. A mismatching journal is kept until the node votes, so the latest `data/` can still return.

**An original that returns is harmless.** Its successor has fenced a majority, so enough owners include one with that fence. The original then counts as replaced, although its journal matches.

**A repaired disk is not stale.** A salvage that names all its losses keeps every position and the hash. The disk is stale until it has joined
a record with each lost fingerprint. It then has every fact that it had, whoever sent them.

**A reopened store needs no statement.** A process that reopens a failed store remembers its durable end and its incarnations. The disk stays vouched for if its journal matches,
its log is as long, its latest incarnation is one of those, and no pause or signal came between. A snapshot is shorter, or was extended under another incarnation.

**A process that may have been resumed does not vote until it has recovered.** It writes nothing before it has read its journal again. It takes a new incarnation, boot ID and Paxos ballot, and voids its peers' cursors beyond
its log's end. A statement names boot IDs, so none outlasts that.

**A silent owner cannot reuse old messages.** It may repeat a Paxos ballot or a request's counter. So an acceptor rejects a second value for one ballot, and a request ID depends on the request's content.

**A second copy of a node is harmless.** A copy that its node's address does not lead to never sees a nonce, so none of its messages changes a log,
an address book or a store. It gets no reservation, so it never votes. A copy at that address is, to the protocol, a start from an old disk.
Two copies cannot both be reached by a majority, so they cannot keep superseding each other.

**A backup from before a restore is harmless.** Its incarnations are below the minimum that the restore's order set, so they fence nobody. If its registry log
has forked, no message that depends on that log is handled, so it cannot finish a recovery or be copied. Moving its store aside loses no
acknowledgement that is still needed: the disk was already stale, and the empty one that replaces it is known stale. It loses no proof, because the proofs are durable
in a file that every later start reads. Damage cannot hide the fork: an entry counts only after its own predecessor, and a record only in the epoch for which it was signed.

## Witnesses

Four times a second, a voting node whose log grew reports its position to a majority of its *witnesses*, the owners of the next group, and to one node of the previous group.
The nodes of a single group report to each other. A disk that is behind a report is known stale, whenever the report arrives.

Witnesses only catch false declarations and statements. They keep reports in memory, so no backup brings any, and a start waits at most 1 s for them.
A machine from before `topology add` cannot verify its newer witnesses, which could be a rehearsal's. Their reports mark no disk stale, but make an unvouched node reject `resume` until it restarts.
They do not catch a false declaration.
The reports that an earlier release has stored count once more, during the upgrade.

## Memory snapshots

| Signal | When | Needs |
|---|---|---|
| The process has not run for 2 s, by its monotonic or its wall clock | Before any request | A clock that is correct again |
| The anchor directory counts a commit that the process has not made | Before any request | The same running kernel, as with a container's checkpoint, and an anchor directory that was not reverted |
| `vmclock_disruption` | Before any request | `/dev/vmclock0`, as from QEMU's `-device vmclock` |
| `vmclock_generation` | Before any request | `/dev/vmclock0` with a generation counter, as from Firecracker |
| `vmgenid` | After the kernel's interrupt | A VMGenID device, Linux 5.18 and `/dev/kmsg` |
| Another node has a later report from it, or has seen more of its log than it remembers | One round trip after it reconnects | A connection to that node |

The node first reads its journal from the device again. A later commit there, or the last signal above, makes the disk known stale. Otherwise it is judged as after a restart,
because a pause, a forward step of the clock and a live migration look the same.

## Identity

A store names its node and its mesh, by the hash of the mesh's genesis. Two meshes with one name therefore differ.

A store from the first release has no identity, and a salvage can lose it. The node adopts such a store only if its content fits:

| Content | Must match |
|---|---|
| Registry entries, address book | This mesh's authority key |
| Records | This mesh's fingerprint key, and this node's group |
| Incarnations | This node's group, and its index in the group |

A store that was never started has no content, and is the same for every node. It counts as the oldest backup of whichever node starts on it.

## Commits and checkpoints

A commit is one write and one sync of the journal. The write stores the commit twice, in different sectors, so damage to the last commit is not mistaken for a torn write.
A power loss can destroy every 4,096-byte sector that is being written, so no write touches a sector that has the only copy of an acknowledged record.

| Commit | Write |
|---|---|
| Up to 128 KiB | `O_DIRECT` and `O_DSYNC`, from a dedicated thread. It uses `io_submit` on ext4, XFS, btrfs and overlayfs, and otherwise `pwrite`, which costs about 10% more CPU. |
| Larger, or one that extends the journal | A buffered write and `fdatasync`. |
| With a batch of a refill | A checkpoint between two frames without records. The first announces its end, and the second makes every earlier `data/` stale. |

A checkpoint appends the journal's commits to the segment, replaces `MANIFEST` and renames the journal, with four syncs. It starts when the journal is half full, within 12 s of a commit, at a prune, and at a clean stop.
It runs beside the commits, which wait for it only if they have filled the other half and the journal cannot grow. Both run off the event loop, so a frozen or stalled file system never blocks the loop.

After a clean stop, `data/` has every commit. After a crash it may lack the last 12 s, so keep the anchor directory with it.

## Comparison at a start

| Directories | Result |
|---|---|
| `data/` is at the journal's last checkpoint, or at a later commit, with the same hash | It matches. The start copies the remaining commits from the journal. |
| The same, but the journal's file has another birth time than it records, or there is a second journal | It matches, and needs `resume` unless active peers refill it. A second journal that is ahead makes it known stale. |
| `data/` is older, or the journal is truncated or lacks a commit | Known stale. |
| No journal with a readable header, or `data/` has since run with another journal or a later copy | Known stale, and replaced. |
| The journal of another node or mesh | The node exits with status 2, and changes no file. |

A result lasts through restarts and crashes until the node votes again. Until then a mismatching journal stays beside a new one, so **putting the latest `data/` back needs no command**.
The node takes the fences and reservations that it has acknowledged meanwhile from the new journal. Each commit there repeats them, so none overwrites their only copy.

**The journal can be put back until then too**, for example by mounting its volume, also under a running node. `MANIFEST` keeps the state that the first start without it found, and the node prunes nothing meanwhile.
When the journal returns, the node discards what it has written since, and has every commit again. It may lose the fences of that time, but as a replaced owner it has counted in no recovery.

After a signal of a memory snapshot, the node reads the journal from the device before it writes to it. A commit that the process has not written makes the disk known stale.

## Faults

| Event | Result |
|---|---|
| Crash or power loss | Every acknowledged record survives. A torn last commit is dropped, and the disk still matches. A start replays up to about 64 MiB of log. |
| One damaged or unreadable sector in the journal | Nothing is lost. Damage to both copies of the last commit looks like a torn write. |
| Failed write or sync, or a full disk | Nothing more is acknowledged until the store is reopened. Reopening reads the newest commits from the device, because the page cache may hold bytes that the disk lacks. |
| Full anchor volume | The journal is reused, so starts and commits need no space. A new journal, or a commit that exceeds the journal's free space, fails until there is room. |
| Files that were just copied or moved into place | A start syncs them before the node uses them. |
| No store in `data/` | An empty store is created, with origin *empty*. |
| Checksum mismatch, unreadable sector, a missing or truncated file, or a `MANIFEST` older than the last segment | The store is *salvaged*: every record that verifies is kept. The pruned ranges come from the registry again. |
| Copy of a running store | It opens as an older state, or is salvaged. |
| Read error from the device | The read is repeated three times within 1.1 s, also without the page cache, where one bad sector fails its neighbors. A sector counts as unreadable only if it fails each time while the device writes and reads back a probe file, as with a failed checksum on btrfs or ZFS. Otherwise the read or the start fails, and nothing is discarded. |
| `data/` or a file in it is deleted, moved, replaced or truncated under a running node | The node acknowledges no commit without its last segment, and checks 256 other files every 2 s. It then starts again from what the directories hold. |
| The journal or its directory is deleted, moved, replaced, truncated or overwritten under a running node | The node acknowledges no further commit, writes the earlier ones from memory to `data/`, and starts again after about 2 s. It notices an overwrite by the file's modification time, and leaves an empty second journal, so that the overwritten one counts as a copy. |
| A `MANIFEST` of another store, or no `MANIFEST` and the first segments of two stores | The start fails with the names of the files, and changes nothing. |

The origins *empty* and *salvaged* make the disk stale until the verifier has recovered from its peers.

A start verifies all of a store with up to 256 MiB of log. In a larger store it verifies only the log that the index files lack, and damage
to older bytes is found when they are read or *scrubbed*: a running node verifies one file a minute from the device, at up to 16 MiB/s. That takes under a week for 3.5 TB.
Each pass covers the journal and all files that exist at its start.

## Upgrade

The format version is 5. The first start upgrades a store of version 2, 3 or 4 without rewriting its records, including those in the old journal in `data/`, and can be killed at any point.
Earlier releases then refuse the store. A store with any other version is refused and left unchanged.

The node decides at once, and *converts* the index in the background by reading the log once. `qcmesh_disk_unconverted_bytes` shows what remains, and a restart continues with the current partition.
The conversion waits until the volume has room for a second index and up to 2 GiB more. Until it ends, a salvage and each scan read the whole log.

The node compares the store with `anchor.bin` and its markers. When its first recovery ends, it deletes the markers and overwrites `anchor.bin` with a record of the upgrade.
A store of an earlier release that is put back is known stale if the journal or that record remains.
The exception is a first start on an empty `data/` or on an old backup: until that start's recovery ends, the latest store can be put back, unless it was ever salvaged.

## Repair

A salvage reads the damaged segment, its run and the newest segment. It reads the run's whole partition if the run is damaged, or if a lost record had replaced another one there.
Without a readable `MANIFEST` it reads the whole log. A key whose latest record is lost has an earlier version, or none.

If `data/` matches the journal, a salvage names each record that it lost by its header or, if that is gone too, by the old index. The node asks all its peers, active or not, for those keys.
Its disk is stale only until it has a record with each lost one's fingerprint, so different damage on any number of a group's disks needs no restore.

The disk stays stale until a full recovery if no peer has the same version, or if the salvage cannot attribute the damage to at most 256 records of decision keys.
That is so for the manifest, a lost header in the log that the index files lack, and a current registry entry or other metadata.

## Pruning

A prune hides its keys at once. Each node frees their space after a random delay of up to 50 ms per MiB, at most 30 minutes, so that a group's owners do not work at once.
It does not wait if the volume has less free space than it would gain.

It deletes each segment that is at most 1.5% live, after appending the live records to the log, and so writes under 5% of what it frees.
While dead records exceed about a fifth of the log, as beside epochs that never end, it also rewrites the emptiest other segments. Nothing else frees the space of overwritten records.
It needs free space for one segment, and resumes after a restart. A run that is mostly dead is then rewritten or deleted.
If a copy of it does not fit, that waits for the next prune or start, and merges wait for space too.

## Scans

Each run has the rounds and the times of each of its epochs. Retention takes the epochs' ages from there, and reads records only for an epoch with a void mark.
`evidence exposure`, `acceptances` and an export skip the runs without a selected epoch in the selected period. `--since` also skips the earlier part of a run's log, to within a 256th.
They read the rest of that log whole if they select more than a 16th of the run's keys.

## Lookups and memory

| Key | Reads |
|---|---|
| New, with a round less than 64 below its epoch's highest, or above it | None |
| New, after one enormous round in its epoch | One |
| New, with random rounds | One in each run that has its epoch. The runs of 256 GiB of log get one shared filter when that pays, which leaves 20 to 40 reads at 90 days. |
| Old, with consecutive rounds | Two: a part of the run, and the record |
| Old, with scattered rounds, or among the last 8,192 below an enormous one | Four, after those for a new key |

A merge that misses the page cache waits on a worker and delays no other key.

Index entries of the last 3 s (at most 24 MiB with their hash table) and values of the same period (at most 16 MiB) stay in memory. Older ones are read through the page cache, without `mmap`.
Each run also keeps 104 bytes per epoch and 24 bytes per 8,192 keys in memory: about 110 MiB at 90 days of 2,000 daily epochs, with 4,000 old records rewritten each day.
Re-checks rewrite one record per epoch and day once it is a day old, and one per week after a week. At most 1,024 files are open, or an eighth of the descriptor limit.

## Limits

In each of these cases, the nodes that can answer have the same data as in another history that needs another answer.

| Case | Why no system can do better | What is promised | Test |
|---|---|---|---|
| More silent owners than the fault bound | If their journals were reverted too, nothing tells them from owners that missed the write. | Nothing: a key can get a second digest. | `TestLimitOneSilentOwnerOfFiveGivesASecondDigest`, `TestLimitTwoFalseDeclarationsOfSixLoseAnAcceptance` |
| A majority of removed machines keeps running, and a caller without the new `revoked-nodes.json` reaches only them | Both see what they saw before the removal. | They can give a second digest, but a checker with the new file rejects its receipt, unless their clocks are set back. | `TestReplacedMachinesThatKeepRunningSignNoValidReceipt` |
| A machine is unreachable at its removal, or its clock has been set back by then, and it dated votes ahead of the true time | Those votes equal the ones that a correct clock dates after the removal. Only the other votes can tell, and not if they are late too or their keys were removed by that time. | The receipt stays valid if the other votes date it. Otherwise `receipt verify` rejects it, and names the clock. | `TestLimitUnreachableMachinesWithClocksAheadLoseTheirLastReceipts` |
| A node is cut off during a revocation | It has received nothing that says so. | It admits the key as a peer, but once a majority of the key's group has the revocation, the key is in no majority. While not ready, it gives a revoked identity only its status and address book. | `TestLimitCutOffNodeAdmitsARevokedKeyUntilTheBookArrives`, `TestRevokedAdministratorReadsNothingAtAStaleNode` |
| A change was made with `--without-quorum`, and neither its `admin/` nor a node that has it takes part in a later one | The nodes that answer have the data of a history without it. | The first command has said that the change is unconfirmed. A rotation can lose its revocation. | `TestLimitRotationLosesAnUnconfirmedReplacementThatNoNodeHas` |
| A mesh from an earlier release has no recovery key, and a thief of `admin/` enrolls one | Both copies have the same secrets. | The first enrollment wins. A new mesh has a recovery key from `init`. | `TestCopyOfTheAdminDirectoryCannotEnrollFirst` |
| A conflict's first statement was pruned, or exceeded its signer's share | Only the signer can make it again, and a signer can sign without bound. | Evidence, once it is submitted again, as from the retention export | `TestExportedAcceptanceProvesAConflictWithAPrunedKey` |
| Every copy of a proof is lost | The same | Declared anchors, exports and `admin/journal/` each keep one. | `TestRollbackOfUndeclaredMachinesKeepsOnlyExportedProofs` |
| A partition keeps a proof from a group | That group would have to hold whenever any other is unreachable. | The proof is reported as pending, and counts everywhere once it is stored. | `TestProofThatCannotLeaveItsGroupIsNeverReportedAsStored` |
| A cut-off group refuses a key of a compacted epoch | It cannot know later facts. | Always `REASON_SEALED`, and equal weights after the partition | `TestGroupThatIsCutOffRefusesACompactedEpochAndLaterAgreesOnTheWeight` |
| Owners that are unreachable, or have lost their disks, could complete a majority for a digest | It may have been accepted. | It is listed until they return with their disks. | `TestDigestIsListedWhileNoMajorityCanRuleItOut` |
| A mark's earliest endorser is unreachable | A read would have to fail whenever one owner is down. | The mark's time only moves earlier. | `TestTimeOfAMarkOnlyMovesToAnEarlierEndorsement` |
| Most disks of a group have damage that cannot be attributed, or old journals | They may have had the only copies of an acceptance. | The group holds until a restore. | `TestLimitUnattributedDamageOnAMajorityHoldsUntilARestore`, `TestOldJournalsOfIntactDisksHoldUntilARestore` |
| A copy of the mesh with the real keys replaces nodes, and its machines reach the real ones | The authority has signed its address book, as it does for a real move. | No node takes that book from them while a machine that it displaces answers. Use `rehearse` instead. | `TestCopyOfTheMeshDisplacesNoRunningNode` |
| Every node moves while `evidence watch` is paused | It has nobody to ask. | It exits with that cause. | `TestEvidenceWatchExitsIfAllNodesMoveDuringItsPause` |
