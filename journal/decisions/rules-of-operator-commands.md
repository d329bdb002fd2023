# Detailed rules of the commands for keys, topology and restores

These are the detailed rules, with their reasons, as of c936f9a7. [The manual](../../docs/operations.md) has the main ones, and [its restructuring](manual-structure.md) says why the rest are here.

## Groups

A node rejects an address book that lacks a revocation or a node of its current one, or moves an added node without a new key, unless the book is from a later
authority generation. If a verified peer's book diverges from its own and the two could be merged, it enforces the revocations of both, and stores and passes on that book. That only removes votes.
The book lists one key per node. A link with another unrevoked key only exchanges address books, so a replacement can deliver the book that lists it.
A command reads and writes a majority of group 0, so it has every earlier successful change. A rotation first *fences* such a majority, which then takes no
book of the old key, and reads its revocations again.
Of a rotation's book that lacks an active group or a retirement, it takes only the authority key and the revocations.
A *drained* group gets no new epochs. Once all of its epochs are pruned, it can be *retired*: the address book permanently revokes its nodes' keys, and
no other node contacts it again. The address book is not part of the registry log, so a restore of that log cannot undo a retirement.

## Identities

Certificates last one year, and the CA 20. Only the nodes' certificates have an expiry metric. A certificate also stops
working on open connections once it or its issuing CA has expired. In the 30 s before the expiry, each connection is replaced and so picks up a renewed certificate. Only a
stream cannot move: `VerifyStream` and `WatchEvidence` end when the certificate that opened their connection expires, and the service must open another.

A running process adopts new TLS files at its next handshake, and only if they work: the same identity, a CA from its `ca.pem`, the matching key,
valid now and for client authentication and, for a node, valid as the server at its address. Otherwise it keeps the previous certificate, and a node reports the cause in its log, in `status`
and in a metric. A certificate is valid from the CA's creation, and a renewal with the default validity never moves the expiry earlier,
so a wrong clock on the administrator's machine cannot cut off a node.

## The allow list

The address book lists one public key per node, and nodes admit no other as a peer, even if the CA has certified it. A node whose key the book does not list
can only exchange address books, and exits with status 78 if the book lists another key of its generation. Clients check only the key generation.

The book of an earlier release has no public keys, so nodes admit any key that is not revoked. `qcmesh topology activate` adds the keys of the nodes that answer, and names the others.
Also run it after a rotation from a backup of `admin/`.

## The quorum

`topology add`, `grow`, `activate`, `replace` and `retire`, `authority enroll` and `rotate`, and the revocation of a node first read a majority of group 0.
They succeed only once such a majority has stored the change. Its nodes must run, but need not be ready. So each command knows every revocation that has
succeeded, whichever copy of `admin/` made it and whatever its clock was.
A node whose whole directory comes from an older image counts too, although it lacks later revocations until it hears from a peer. If most of group 0 is such, use the newest `admin/`.

If that majority is lost, use the newest `admin/` and pass `--without-quorum`:

| Command | With `--without-quorum` |
|---|---|
| `topology add`, `topology replace` | Writes the directories, tells the nodes that run, and exits 0 with a warning. |
| `identity revoke NODE` | Tells the nodes that run, and exits 2. |
| `authority rotate` | Revokes every key of each group that has no running majority. |

Run `topology activate` once group 0 runs. Until then the change is unconfirmed, and a command from another copy of `admin/` can miss it.

## Enroll a recovery key

It needs a ready majority of group 0, and fails while nodes report a revocation that this `admin/` lacks, or `client/` has one and a node is silent: replace the named nodes first.

The command creates the file if it is absent, and also replaces the authority key, so back up `admin/` again. The mesh admits only one enrollment, so a later thief of the authority key cannot add another.
If it is interrupted, run it again before any other change. If group 0 needs a restore by then, the command fails, but lets `restore` complete the enrollment.

## Rotate the authority key

**A rotation keeps every confirmed revocation.** If a thief has revoked or replaced healthy nodes, name them in `--reinstate NODES`. Each gets a new key in `nodes/NODE/`,
and keeps its disk. Copy `key.pem`, `cert.pem` and `address-book.bin` from there to the machine that has the node's newest data, and start it. A named node whose key stays valid is not changed.

| Situation | What to do |
|---|---|
| A warning names a node that did not confirm | Copy `admin/address-book.bin` to its directory before it starts. Do the same for a machine that comes back from an image older than the rotation. Otherwise it trusts the old key until it hears from a peer, which is before it votes. |
| A node comes back with an old or empty `data/` | Nothing. It keeps the generation in `received-address-book.bin` or `unadopted-address-book.bin`, beside `data/` or, if that directory is read-only, in its anchor directory. |
| Other copies of `admin/` exist | Replace them. After a rotation or an enrollment, they can no longer change anything. |
| Group 0 has no ready majority | The command disables the old key at the running nodes, and then fails. `restore` works with the new key, and completes the rotation. |
| Group 0 has no running majority | The command changes nothing. Start the nodes, or rotate without the quorum. |
| Another copy of `admin/` revokes or replaces a node during the command | That node has no valid key, and a warning names it. Replace it, or rotate again with `--reinstate`. |
| The key was stolen | What it signed before the rotation stays. Review `committee`, `lineage` and `topology`. To drop an address book that it signed, pass `--discard-address-book`, then restart the nodes and the Go clients. |
| All of `admin/` was stolen | Also rotate the CA. Before `ca retire`, put a new `administrator/NAME` into `admin/` and revoke the old name. |

A discarded address book may also have your own changes, so the rotation keeps some of it. It fails until each node with a valid key from another copy is in `--adopt`, which keeps that key and its address, or in `--reinstate`, which revokes it.

| The discarded book | The rotation |
|---|---|
| Revokes or replaces a node | Keeps the old key revoked. While a node is silent, that includes the keys in `client/revoked-nodes.json`. Without `--adopt`, the address is that of `admin/`. |
| Retires a drained group without records | Keeps it retired. Before a restore, `received-updates/` of a majority of group 0 shows the drain and the prunes. |
| Has six owners per group instead of five | Keeps the added owners. Run `topology grow` again afterwards. |
| Adds a group without records | Drops the group or, if it was activated, retires it. A later group with the same node IDs accepts none of its keys. |
| Adds a group that may have records | Keeps it. Unless its machines are yours, reinstate and then replace its nodes, and restore it before the restart. |

A restore replays the old key's updates that are in the journal or valid in the log, or that a majority of group 0 has kept from a lost log. It ignores, with a warning, those that a node has merely received.

## Rotate without the quorum

The command cannot learn the revocations of a group that has no running majority, so it revokes all keys of those groups. Name in `--reinstate` each of their nodes whose machine is intact and yours,
and copy the new keys as above. It exits 2, because the registry has not confirmed it: run it again without these flags once the nodes run.

| Situation | What happens |
|---|---|
| The list leaves a group without a majority | The command changes nothing: replace those nodes first. If the authority key is lost, it asks instead. |
| The backup lacks an active group or a retirement | Nodes take only the new key and the revocations from its address book, and log an error. Repeat the command with `--discard-address-book`. |

## Revoke a node

Both commands need the quorum, in which the revoked node does not count. After the first, other nodes ignore the key, the node exits with status 78, and `status` names it.
The revocation is *complete* once a majority of the node's own group has it, so that the key can be in no majority. Until then the command warns.
Then continue as for a dead machine, and do so soon: until then the group lacks an owner.
Give every client the new `client/revoked-nodes.json`. From their next start, Go clients, gateways and commands then reject the key even if they reach no other node.
`identity issue` also writes that file, with the revocations of `admin/`, `client/` and the nodes that answer within 2 s. While all nodes run, `topology activate` removes from `client/` those that none has.
Your own gRPC and JSON clients should check `minKeyGeneration`, or at least stop using the old address.

The revocation is in `admin/address-book.bin`, so back up `admin/` again. With `--without-quorum`, commands cannot tell that a copy of
`admin/` is out of date. Such a replacement or revocation covers the keys from other copies only if its clock is not behind theirs. Nodes reject a book that lacks one of their revocations or groups. Once they run, that copy's topology changes, restores and rotations fail,
and its changes have no effect until a node that it created runs too. Then run `topology activate --adopt NODES` to merge the two books: from either copy or, if that node has a new address, from the copy that created it.

## Confirmations

In these cases a command asks on a terminal. In a script it exits 2 and changes nothing, unless it has `--yes`.

| Command | Case |
|---|---|
| `ca retire` | A connected service has an older CA's certificate, and this `admin/` has not renewed it. |
| `identity revoke NODE` | The group would lose its majority. |
| `topology replace` | Too few of the group's other disks may be intact to refill the node. |
| `resume` | Always, if a node waits. |
| `topology drain` | More than half of the active groups are drained at once. |
| `authority rotate` | It revokes keys because of `--without-quorum`. Or a discarded address book's revocations, or its groups with records, stay. |

## Journal

| What happened | What the commands do | What to run |
|---|---|---|
| The log has updates or proofs that the journal lacks | Any command that reads the mesh copies them, and *confirms* each update: it records where the log holds it. `status`, `record` and the `evidence` commands warn if no majority of group 0 answers within 2 s. | Nothing. |
| A command shows a proof | It saves the proof in the journal first. It warns if it cannot. | After that warning, keep the output. |
| The log lacks a confirmed update, or a proof that it has held | The mesh was rolled back. Reads warn. Registry changes, and a restore of only some groups, fail. | `qcmesh restore --all` |
| The same, but another copy of `admin/` has restored every group since | The next registry change from this copy replays the lost updates and proofs. It seals their epochs with `historyIncomplete`, and names those that were registered again. | Reconcile the epochs that it names. |
| A restore finds an update that the journal lacks, in `received-updates/` or on untrusted disks only | It stops, because the update may be a rehearsal's. An update that only adds parents or revokes signers, which can only lower weights, needs no confirmation if a majority of group 0 has it. | Merge the journals, or pass `--confirm-log`. |
| A restore replays a prune that no log is known to have applied | It only seals that range, and warns. Confirmations by earlier releases do not count. | Prune again, once you no longer need those records. |

## Updates that conflict

The journal also has updates that the mesh rejected or never received. A restore of group 0 replays the confirmed updates first. It then skips, with a warning,
each other update that gives an ID, a key or an epoch a different definition, and replays the rest.

If an update that may have been stored cannot be replayed, `restore` reactivates the groups and then exits with status 2. No copy of `admin/`
registers an epoch, because the update may have declared clones, until you have done this:

1. Correct the parents, revocations and seals in the `.jsonl` file that the error names, and apply them. Revocations of IDs that the registry has are already replayed.
2. Create the empty `.resolved` file that the error names. The next `registry apply` from that copy lifts the block for all.

## Epochs of which nothing is left

A rollback or loss of whole machines, with their anchor directories, can erase an epoch that this copy of `admin/` never saw. The nodes cannot tell that from a rollback of `data/` alone.
Every restore of group 0 therefore reports `mayLackEpochs`, and names an `unusedEpoch`: its own time in microseconds, which no counter has reached.
If an earlier restore's time is up to a minute ahead of the clock, `restore` waits twice that long. Beyond that, the number exceeds that time by up to 5 hours, and still depends on the clock.

**Give each committee, a new one included, that number as its next epoch,** and count on from there. `registry apply`, from any copy, rejects any other first number,
also with `--yes`. For a committee whose numbers were already higher, its error names another one. The log rejects the epochs of a `registry apply` that began before the restore.

If the signers cannot skip numbers, or yours are dates, edit the successor file and apply it with `--assume-unused-epochs`. Higher numbers then need no flag.
The mesh cannot check the number: an epoch that was in use can accept a second digest.

## Missing, old and foreign files

| File | Result | Remedy |
|---|---|---|
| `admin/authority-key.pem`, `ca-key.pem`, `config.json` | Missing or from another mesh: an error that names it. Only commands that issue certificates need `ca-key.pem`. | A backup of `admin/`, or replace the key. |
| `admin/ca.pem` | The same. | Copy it from any node. |
| `admin/cert.pem`, `key.pem` | The same. `identity issue` and `identity renew` still work. | Issue `administrator/NAME`, and copy those two files. |
| `admin/address-book.bin` | If a running node has a newer one, commands use that. Only `restore` without `--dry-run`, topology changes, `authority enroll` and a node's revocation save it, and need `--adopt` for its new keys and addresses. They fail if it has a later authority key, or if each has a revocation that the other lacks and they cannot be merged. Topology changes and `restore` also fail if a local node directory has a newer one, if the mesh has another with the same version, or if half of the running nodes reject this copy's certificate. | The newest copy of `admin/`, or `latest-address-book.bin` from a node's directory. |
| `admin/journal/` | Missing or old: it is completed from the mesh. A damaged file stops `restore` and `identity issue`. | Take the file from a backup, or move it away. |
| A node's `config.json`, `address-book.bin` or PEM file | Missing, from another mesh, or another node's configuration or identity: the node does not start. An old address book is updated by any peer whose address it has, or by `topology activate`. | Copy the file again, or `topology replace`. |
| `client/` | A missing file, PEM files that do not belong together, or an endpoint that is not `host:port`: an error that names it. A whole identity from another mesh fails in the TLS handshake. | `identity issue`. |

## Interrupted and concurrent commands

After a kill, run the same command again.

| Command | The second run |
|---|---|
| `init`, `up` | Starts again, or finishes the mesh that was being moved into the directory. |
| `topology add` | Finishes the same nodes. It renames unfinished directories to `node-N.interrupted`. After a run that finished, it adds more nodes. |
| `authority rotate` | Rotates again. With `--discard-address-book` it retires that book's groups that still have no records; `admin/group-N.discarded` lists them meanwhile. The keys that the first run issued for `--reinstate` stay valid, unless the second also lacks the quorum. |
| `topology replace` | Writes the node's directory again, and renames the earlier one. |
| `identity issue`, `keygen` | Starts again if the key file is absent. A key file is written last and whole, and `keygen` names the public key of an existing one. |
| `restore` | Restores all groups of the interrupted run, and also prints the committees that it sealed. If the seal is already in the log, a run without `--group` or `--all` only waits for it, or repeats a restore of group 0 to name a new `unusedEpoch`. That run fails after an hour, once the groups have a new epoch, or once half of another group has restarted or does not answer. A node that was down for the first run counts as restarted. |
| `registry apply`, `registry prune`, `resume`, the other commands | Does what is still missing. |

Commands that write the same directory are serialized by a file lock, and fail if it stays held for 30 s.
`restore` and the commands that change the topology, keys or certificates hold `admin/command.lock` while they run, and wait up to `--timeout` for it.
`registry apply`, `registry prune` and reads do not take it: the registry log orders them.

## Output files

`sign --output`, `verify --receipt`, `evidence export --output` and `load --history` replace a file atomically, and only if it is empty or has the
command's own format. `evidence export` keeps every proof that the file had; a shell redirection with `>` does not.
They follow symbolic links. Concurrent commands write one file in turn, under the temporary lock file `.NAME.qclock`, so cosigners lose no signature.
Every replaced file keeps its mode, owner and group, and what root creates belongs to the owner of its directory, so `sudo` locks no service out.
`keygen` and `identity issue` never replace a key, or another program's `config.json` or certificates.

## Removed keys

A revoked, replaced or retired machine that keeps running cannot know of its removal while it reaches only others like it. A majority of a group's
old machines can therefore accept a second digest for a caller that reaches no other node and lacks the current `revoked-nodes.json`.
Their receipt is invalid for a checker that has that file, so copy it together with the CA file.

`removalTimes` says when the keys below each generation were removed, by the later of the command's clock and that of most nodes. If the machine answered the command, `clockLeadsMs` says how far
its clock was ahead, and the checker subtracts that from its votes' times. Only the `client/` beside the `admin/` that made the removal gets the lead. A vote with a later time is *late*, and makes its receipt invalid.

One late vote is allowed, because a node votes until its revocation reaches it, and an unreachable one may have had a wrong clock. Stop healthy nodes before you replace two of a group at once.
If several clocks were ahead, `receipt verify` names each node and the least lead that would explain its vote. If you know that those machines were off from their removal on, enter their leads in `clockLeadsMs`.
For a file of an earlier release, the time comes from the generation where that is a clock reading.

Whoever obtains keys for a majority of one group's nodes, even retired keys, can forge receipts with any earlier time at which their certificates
were valid, and with later ones if those keys reported false clocks at their removal. So can the CA's key. Wipe replaced machines, and archive receipts where they cannot be added afterwards.
