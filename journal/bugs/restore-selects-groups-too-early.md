# A plain restore selects its groups too early

**Found** by `qcmesh chaos --seed 9116` at eb4361d, on a saturated machine; the other 29 seeds from 9101 to 9130 passed. `restore --dry-run` waited until its timeout, and advised `--all`.
`open/restore_selects_groups_too_early.py` gives the same error in 3 of 3 runs, and also at db49195.

**Cause.** The command selects the groups that ask for a restore at its start. If group 0 asks only later, the command keeps waiting for an intact owner of group 0.

**Not fixed.** The wait could select the groups again. The command changes nothing, and succeeds if it starts once every group asks.

**Fixed later.** The command selects again while it waits, and waits 5 s for nodes that are starting. Test: `TestRestoreSelectsAGroupThatAsksWhileItWaits`.
