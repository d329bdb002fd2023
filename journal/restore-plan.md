# A restore follows a plan

A review of a884166 found four faults in `qcmesh restore`, each with a reproduction on real processes.

## A confirmed update was skipped

Two overlapping applies gave one ID different keys. The journal had both, ordered by hash. When the rejected one came first, the replay
skipped the confirmed one with a warning. That update had declared clones, which were then accepted with weight 7.

| Option | Outcome |
|---|---|
| Delete or mark an update when the mesh rejects it | Rejected, not built. A killed command never learns the outcome, released journals have no such mark, and `received-updates/` brings the update back. |
| Replay only confirmed updates | Rejected, not built. An apply that is killed after its update is stored leaves no confirmation, and a stale copy of `admin/` has none. |
| Replay confirmed updates first, in log order | Chosen. It needs only the markers that a884166 already wrote. |
| Apply the valid items of a conflicting update | Rejected, not built. If an ID now has another key, its parents belong to another signer, and a parent cannot be removed. |
| Fail before the groups are reactivated | Rejected, not built. The correction is a registry update, which needs those groups. |
| Reactivate, fail, and register no epoch until the operator resolves the update | Chosen. The restored epochs are sealed, so none of them can accept on the missing fact. |

Two unconfirmed updates that conflict are ambiguous. After an interrupted restore, the log has one of them, and the other would look rejected.
The restore therefore marks both as lost before it sends either.

The block on new epochs is in one copy of `admin/`. Another copy, and epochs that are already open, are not stopped by it.

## The dry run named groups, but not their epochs

Counting the epochs on the selected groups would miss those in the journal, and the earlier restores that a replay repeats. The command
instead runs the replay code on a local copy of the longest surviving log, and the real run sends only the entries that this simulation applied.
Before each update that holds a restore, it compares the open epochs with the plan. An epoch that is registered between that
comparison and the update's arrival is still sealed: closing that gap would need a new field in the log format.

## A plain restart asked for a restore

`needsRestore` was the default branch of the status, so it was also reported between the last reservation and the `Flush` that used it.
It now requires a majority of known-stale disks, and the command requires that report from a majority of the owners.

The simulator's first check ran after `Flush`, and found the mutant in only 11 of 6,000 schedules and in no scenario. A status request is
an event inside a batch, so the check now runs before `Flush`, and scenarios find the mutant too.

The other permanent steps were read for the same fault. `retire` and `drain` use a majority read of facts that never revert, and
`--safe-to-stop` needs three ready peers.

## The restore itself failed

The group count for draining retired groups came from a journal field that nothing assigned. The address book gives it without a journal.
An order named the boot IDs of one survey, so a node that set its store aside rejected it. The command also waited for the size of that node's
abandoned log. It now polls both, and signs an order for each new boot.
