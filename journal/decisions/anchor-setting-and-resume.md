# The anchorDirectory setting, and who signs the statement

## Problem

The commit journal moved out of `data/` and became the anchor, so its directory has the only copy of the newest commits. A path in
`config.json` therefore changed from a hint to state. The upgrade tells operators to edit it, a replacement can land on the old machine, and a
setting that exists only on a dead host is lost. The earlier release guarded its `anchorPath` with a check among peers (`isAnchorPathUnknown`,
`activated-v1-*`), and two scripts still got a second digest past that check.

All options below were compared by reasoning and by the tests named. Nothing here was measured.

## A changed setting

| Option | Verdict |
|---|---|
| Start with a new, empty journal | Rejected. Each node is known stale, so a change on all nodes after a SIGKILL loses commits and needs a restore. |
| Tell the operator to run `mv` | Rejected. Forgetting it is the first option, and `mv` within a file system keeps the birth time, so an undeclared past would become declared. |
| Read the old journal and leave it there | Rejected. In a declared directory, it would match an old image of the machine. |
| Move the content at the next start | Chosen. A marker makes the result count as a copy until a recovery has completed. |

The node must find its previous directory. The first idea was a plain pointer in `data/`. Then a copy of `data/` that is started for a rehearsal on the
same host would take the journal away from production. So the pointer also names its data directory, and counts only there. It omits the
subdirectory, so a replacement that gets a backup does not find its predecessor's journal. If the new directory has content, nothing moves: that is a machine
that returned to an image from before the declaration. `TestChangeOfTheSettingKeepsCommitsAndVouchesForNothing` and the tests of `anchordirectory` cover these.

## A replacement's subdirectory

Deriving it from the key generation in the certificate needs no new field. But the journal would then move whenever someone installs another
certificate. `topology replace` writes `anchorSubdirectory` instead.

A lost setting needs no detection any more: the node is undeclared, and so its cold start holds. `topology add` declares only if all local node
directories agree, because `admin/config.json` does not know that an operator has withdrawn a declaration.

## `resume` signs once

A pause or a restart changes a boot ID, and the obvious loop signs again until the group decides. That would vouch for a machine that was reverted
after the operator answered. So the command reads the boot IDs, asks, signs once, and otherwise fails (`TestResumeDoesNotVouchForAStartAfterItsQuestion`).
It exits 2, not 0, for a group that does not run: an upgrade script would otherwise finish while its nodes are about to wait.

The hold's message is fixed text on `no_majority`. A new reason would be more exact, but released clients would not know it.

## First starts

`up`, the first `registry apply` and `topology activate` sign for new disks unless `admin/` records an epoch. An old copy of `admin/` records none, so the
automatic statement also needs an answer from every owner, and agreement with the registry log of any node that runs (`TestNoCommandVouchesForAReinstalledGroup`).

A group that gets an epoch before its first start cannot be told from one that has lost every disk. So the mesh's first epoch waits for all initial groups.
Checking that at every `registry apply` was rejected: in a large mesh, one unused group that is down would stop the daily epoch roll.
