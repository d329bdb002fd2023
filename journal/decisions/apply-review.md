# When `registry apply` asks

## Problem

A parent cannot be withdrawn. The first release warned only when an epoch fell below its threshold, and only after it had applied the file.
A typing mistake that took a committee from weight 11 to 10 printed nothing.

## Options

| Ask | Why not |
|---|---|
| Before every apply on a terminal | It would stop the daily rotation and the documented seal, and teach operators to answer without reading. |
| Only when an epoch becomes disabled | It misses the case above. |
| Also when a new epoch is below its member count | A committee with a known shared ancestor would ask at every rotation. |
| **When the file's own parents lower a weight** | Chosen. A new epoch is compared with the same members under the earlier lineage, so a new signer's wrong parent counts too. |

The review runs inside the apply, on the same state and the same copy of the lineage graph. A separate dry run would read the registry twice.
A dry run does not share the apply's first step, because that step can replay lost updates into the mesh.

## Cost

Five nodes on a shared 32-core machine, with 22,000 signers, 2,000 live epochs and 698,000 pruned ones:

| Command | Wall time |
|---|--:|
| Dry run of a day's rotation, three runs | 0.19 to 0.20 s |
| Dry run of one parent above all signers, three runs | 0.29 s |
| Apply of a day's rotation, one run | 0.26 s |
| Apply of that parent, one run | 0.41 s |
| First scrape after it, which counts 2,000 disabled epochs | 0.05 s |
