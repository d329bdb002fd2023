# Backups, rehearsals and successor epochs

## Problem

In a test by a model, a backup of 20 nodes took about 100 commands. The only check of a backup was to boot a copy with the real keys, whose receipts
verified in production. A restore printed 4,046 lines, and left the operator to write a registry line for each committee.

## What a backup holds

A restore seals every epoch whose records may be lost, so no copy of the records makes it safer. What it cannot do without is the registry log and the address book.
A backup is those two, read from a majority of group 0 with an auditor's identity. Snapshots of `data/` stay optional, and `backup verify` checks them.

| Format | Why not, or why |
|---|---|
| `registry export` again at each change | A month of daily epochs of 2,000 committees is 37 MB, and a year is twelve times that, for each proof. |
| A copy of `admin/journal/` | The backup's machine would need `admin/`, and a missing file could not be noticed. |
| One file for each increment | No other tool would read it. |
| **An export that grows, and a manifest with its durable length** | An increment costs its own bytes and three syncs. At rest the file is an ordinary export. A torn end is outside the manifest. |

None of the rejected formats was built. A log that the mesh no longer continues is kept, because after a rollback it may be the only copy of a proof.

`backup import` feeds the journal, as a command that had read that log would, so the restore is unchanged. A flag of `restore` was the first idea, but
`topology replace` comes before the restore, and needs the backup's address book. A backup's hash chain has no signature, so a thief of a replaced key could add an
update that the restore would sign anew. Skipping such updates could lose a revocation, so the import stops and asks.

`--follow` polls five times a second, and asks the next owner after 150 ms. The address book has its own loop, because a node's key can be revoked while group 0 is not ready.

## Snapshots

Opening a store truncates a torn batch, and replays an earlier format's journal. `storage.VerifySnapshot` runs that same recovery on an overlay that opens
files read-only and copies one at its first change, so it needs no second reader of the formats. It never salvages.

## Rehearsals

A rehearsal has a new name as well as new keys. With the real name, an approver who signed a test certificate would equivocate in production.
The price is that proofs do not verify, so a quarantined signer is revoked instead. A revocation also reaches the signer's descendants, which a quarantine does not.
The registry is applied to running nodes as one update, instead of being written into their stores, which keeps the command independent of the store's format.

## Successors

The number after a restore of group 0 stays the time in microseconds. A backup does not allow a lower one: it can lack the last second, and an epoch with it.
A job with its own counter is rejected from then on, so `registry successors` derives the numbers from the log, with the code that writes the restore's file.

Repeating every sealed epoch would reopen a committee that the authority had ended, because a restore marks those epochs too. The journal's seal lines tell them apart.
One disabled committee would make `registry apply` reject the whole file, so those are omitted and named as well.

## Figures

One run each, on four cores of a shared machine, with the nodes on the same cores.

| 12 nodes, 2,010 committees, 32,742 lineage IDs | 4,016 epochs (5 MB) | 64,016 epochs (37 MB) |
|---|---|---|
| `backup create`, first run | 0.3 s, before the last 2,006 epochs | 0.8 s, likewise |
| `backup verify` | 0.4 s | 1.5 s |
| `backup import` | 0.5 s | 2.5 s |
| `rehearse` | 3.3 s | 15 s |
| `restore --all` on empty disks | | 20 s, and 26 lines |

On six nodes, `--follow` reported a revocation as saved a median of 0.14 s after the first of three owners had its entry in `received-updates/`, and at most 0.20 s after, in 15 trials.
With two owners paused it was 0.07 s and 0.18 s, in 10 trials. Idle, it took 3.6% of a core.

The first run of the disaster crashed every node: a node calls its own `GetAddressBook` with a nil request, and the new `min_version` dereferenced it.
