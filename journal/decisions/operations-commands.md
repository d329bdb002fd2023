# Operations commands

## Problem

Most operations cannot be undone: a seal, a drain, a revocation and a placement are permanent. Each command has to make
the unsafe order of steps impossible or visible. The alternatives below were rejected by reasoning, not built.

| Decision | Rejected alternative and why |
|---|---|
| `topology add` only creates nodes; `topology activate` raises the group count once they are ready. | One step. An epoch registered before the new hosts run would be pinned for good to a group that holds. |
| `topology replace` writes no data directory. | A formatted one. It would claim that the node never acknowledged a record, so a majority of replacements would not be known stale. |
| `restore` selects the groups whose nodes report waiting for it; others need `--group` or `--all`. | Counting known-stale disks, which could seal a group that is refilling from intact peers. |
| The journal is one file per update, named by the log size it was planned against. | One file under a lock held until the update is stored. An update stuck on a dead group would block the restore that frees it. |
| `identity renew` keeps the key and replaces one file. | A new key. Two files cannot change atomically under a running node. |
| A name determines its role. | Free names. Revoking a client called `node-3` would exclude the node. |
| Any failure exits with 2, and `verify` without an answer exits with 3. | The usual 1, which a script would read as a final refusal. |
| Tests reserve blocks of ports below the ephemeral range with lock ports. | Port 0. A stopped node's port could be given to an outgoing connection before it restarts. |

A mistake that a test found: placement warnings applied only with three or more sites. Replacing the third site's only
node left two sites, so the warning vanished exactly when one site had gained a majority. It now applies from two.

## Measurements

On a 32-core machine that was heavily loaded by other work, so these are upper bounds. The 1,000-node runs were niced, at
a load average above 230; the registry runs were at about 40.

| Operation | Time |
|---|---|
| `init --nodes 1000` | 5.1 s, 75 MB |
| `up`, until 1,000 nodes are ready with an empty registry | 21.2 s; 14.6 s on a cold restart |
| `status` of 1,000 nodes | 3.4 s, 4.8 s |
| `registry apply`, 200,000 signers and 18,000 committees on 5 nodes | 6.5 s; 2.6 s when repeated |

`init` took 8.1 to 9.0 s, with 15 to 21 s of system time, while the rename library probed the shared temporary directory
for every file. With temporary files beside their targets, one run took 8.9 s of system time. The load differed between
the runs, so the gain is approximate.

`status` came within 0.2 s of its fixed 5 s timeout, which would have reported healthy nodes as silent. The timeout now
grows by 10 ms per node.
