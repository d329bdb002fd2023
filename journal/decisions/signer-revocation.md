# Revoking a signer or an ancestor

## Problem

Only an equivocation could stop a key. A bank that reported a key as stolen had to register a new epoch, and seal the old one, for each committee of that
signer. A cloned machine needed that for every clone, and nothing stopped a clone that was declared later. b5f7457 had an unreleased revocation of single keys.
Its encoding used the position at the end of an update that the rollback facts and the suspension have taken since, and it knew no disputes of marks.

## Decisions

A revocation is a fact of a registry update, and uses the barrier of evidence and late parents. It needs no new peer message and no new vote field.

| Question | Options | Choice |
|---|---|---|
| What is revoked | A public key, as in b5f7457; a lineage node | The node. A table by node has every descendant too, so a verdict reads one bitmap and traverses nothing. A new edge to a revoked parent extends the table, and a late one has a barrier already. |
| Where an epoch keeps it | In `Accused`; in a set of its own | Its own. Owners skip the signatures of accused members, so a revoked signer's conflicts would never become evidence. |
| The verdict between the entry and its marker | Hold, as in b5f7457; refuse, as for logged evidence | Refuse. The refusal is final, because its majority has the entry. A hold would last for as long as any affected group is down. It would also make a verdict depend on a marker, which does not change an epoch's version, and disputes compare only versions. |
| The status meanwhile | `revoked`; `evidence_pending` | The second, so `revoked` promises what `quarantined` does, and a checker needs only the answers. |
| Marks | All valid signers; without the revoked ones | Without. Otherwise every later release that still carries the signature would be listed as exposed. |
| A recovering owner's disputes | A count in its stored state, as for evidence; the log size of each revocation | The log size. It needs no new stored format, and an auditor can ask what was revoked at a receipt's log size. |
| An ID that is already revoked through an ancestor | A second revocation; no change | No change. The earlier barrier covers all of its descendants. |
| The update's format | A new signing domain; a third trailing field | The field. A restore recognizes updates by hash, so all others keep their bytes. Its entry has version 3: at version 2, e26886b would skip the update as invalid, and go on counting the signer. |
| The snapshot's format | Version 8 for all; only with a revocation | Only then. Released snapshots load, and nodes with and without one agree on the digest. |
| A revocation that only `received-updates/` has | `--confirm-log`; replay it if a majority has it | Replay, as for parents: it only lowers weights. |
| A revocation in an update that conflicts after a rollback | Leave it to the operator; replay it alone | Alone, if the log has the ID. Another copy of `admin/` may have opened epochs meanwhile, and the test saw the signer counted there without this. |
| The list in the API | A repeated field; a message | A message. JSON prints an empty list, and e26886b's `evidence verify` rejects unknown fields, so every export would have broken it. |
| `status` | Download the registry; ask an owner of group 0 | Ask. A client identity may run `status`, and the owners already counted disabled epochs for a metric. |

A new epoch below its threshold only got a warning, unless the same file's parents caused it. It is now an outage like any other, so a script needs `--yes`.
Asking only on a terminal would have broken no script, but a script is where nobody reads a warning. A file that is already applied, and an epoch that its file seals, need no confirmation.

## Checks

The simulator's revocations are a phase after the end of some schedules. A new kind of request would have changed the events of every seed. Of 1,500 schedules, 92 showed
a revoked signer, and none failed. Five mutants are detected. The history format has version 2, for the new status; version 1 is still read.

`qcmesh chaos` has no fault that revokes a signer. One run of `qcmesh load --audit` on 24 nodes, with 20 members of its 20 committees revoked meanwhile, passed the checker with 14,533 requests.
`load` learns of revocations only from the registry, which has no times, so that run was held to its answers and not to each command's return.

## Cost

24 nodes and the commands shared 4 cores of a machine with a load average of 33. The registry had 2,000 committees and 20,000 signers below 30 levels of ancestors.
Times are of the whole command, in ms.

| Command | Runs |
|---|---|
| Revoke one signer | 92, 97, 101 |
| Revoke a root of 100 signers | 92, 92, 87 |
| Revoke a root of all signers, which disables every committee | 353 |
| Revoke one signer under 300 certificates a second, after that | 113 to 182 in 20 runs |
| `signer show` of a signer | 93, 76, 91 |
| `signer show` of the root of all signers; with `--json` | 191; 304 |
| `evidence list` with 303 and with 20,000 revoked signers | 47; 112 |
| `status` on an empty registry; on the full one | 53; 80, 68, 74 |
| `status` with 2,000 disabled epochs: first; second | 274; 50 |

`BenchmarkAppendRevocation` measures the event loop's work for the entry and its marker together, with every epoch cached:

| Signers | Revoked | ms | A late parent of the same root, without its marker |
|--:|--:|--:|--:|
| 20,000 | 100 | 0.8 | 0.2 |
| 20,000 | 20,000 | 8.9 | 2.9 |
| 200,000 | 100 | 4.8 | 0.2 |
| 200,000 | 200,000 | 145 | 28 |
