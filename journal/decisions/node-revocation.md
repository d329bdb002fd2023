# Revoking a node

## Problem

The first release revoked a node by name in the registry log. Three faults followed, each reproduced with real processes:

- The replacement had the same name, so it was revoked too. A cold start needs all five owners, so the group could never start again.
- The revoked node stayed ready in `status`, and `--safe-to-stop` counted it.
- `topology replace` revoked nothing. Three replaced machines that resumed after a restore accepted a key in a sealed epoch.

## Options

The choice was made by reasoning about failure cases; only the last option was built.

| Option | Outcome |
|---|---|
| A list of revoked key hashes in the registry log | Rejected. A replacement must work while group 0 is down. |
| That list in the address book | Rejected. The administrator may no longer have the old certificate, and the list only grows. |
| The hash of each node's current key in the address book | Rejected. Whoever has an older book rejects the replacement, which is then unable to deliver the newer book. That is the normal case after a power loss with a dead machine, and for every client. |
| A generation in the certificate, and a minimum per node in the book | Chosen. It revokes unknown old keys, takes about three bytes per node, and two views merge by taking the maximum. |

The generation is the version of the book that introduced the key, so no counter can disagree with the book. A name that the
first release revoked counts as a minimum of 1, which covers every key that release issued and no later one.

A revoked node exits with status 78 instead of running unready. That frees its ports for a replacement on the same host, and
supervisors already leave that status alone. `status` takes the reason from the other nodes, since a stolen machine would lie.

## Machines that never hear of it

A replaced majority that is cut off from everyone else cannot be stopped by any message. Leases would stop it, but would make safety
depend on clocks. So `restore` asks the operator, and the book records the answer. A refused connection is not taken as an
answer: a firewall gives the same one.

## Expiry on open connections

Closing a connection at the expiry would fail the calls in flight, and all certificates of a mesh expire in the same second. Each
connection therefore draws a time between 30 and 15 s before the expiry, or a half to a quarter of the remaining validity if that
is less. A framed connection closes then, and its user resends. An HTTP connection gets `Connection: close` or GOAWAY with its next
response, and is closed at the expiry if it is still open. A late renewal is still picked up, because each new connection draws again.

## What the simulator found

With address books lost and log pulls blocked, a node that lacked both answered gossip with gossip, and so did its peer: 9 of
8,000 schedules exceeded 2,000,000 events. Only the node with the longer or equal log answers now.
