# Three more removals made real receipts invalid

**Found** by a reviewer, a model, in the documented limits and in the cost of [an earlier fix](interrupted-revocation-dates-removal.md). In each script, `receipt verify` exited 1 for a real receipt before the fix.

| How it showed | Cause | Fix | Script in `topology/` |
|---|---|---|---|
| Two machines with clocks an hour ahead died, and were replaced. | The command measured only the clocks of nodes that answered. | A status has the node's samples of its peers' clocks. For a silent node the command takes the lower median, so a minority of liars cannot postpone a removal. | `removal_uses_clock_samples_of_peers.py` |
| `authority rotate` published two revocations that only `admin/` had. | The repetition of a revocation signs with the old authority key, which a rotation may lack. | The rotation's own address book gives them a new generation and time, also with `--reinstate`. | `rotation_dates_unpublished_revocation.py` |
| A replacement reached no node, the old machine ran on, and the command was run again. | The file kept the first run's time beside the second's, and the earlier one counts. | `topology replace` and `identity revoke` delete a time that no node has received. | `repeated_replacement_dates_removal.py` |

**Cost.** Up to five samples in each status. Up to 0.5 s for each such revocation in a rotation.

**Still open**, each with a script that fails:

- Another command, such as `topology activate`, publishes an interrupted replacement with its first time (`activation_keeps_time_of_unpublished_replacement.py`). A checker reads a time from the key generation,
  and the new machine's certificate has that generation, so a new time needs a new key or a new rule for checkers.
- The samples are in memory, so a restart of all peers before the replacement loses them (`restarted_peers_forget_clock_samples.py`).

**Tests.** The scripts, and `TestSilentNodeGetsTheLowerMedianOfItsPeersClockSamples`. `TestRevocationMeasuresTheClockOfARunningNode` now restarts the peers, so that its stopped node is still unmeasured.
