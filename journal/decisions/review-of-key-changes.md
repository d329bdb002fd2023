# Review of the key changes and the signing history

A model that wrote none of the code reviewed [the quorum](revocation-quorum.md), [the allow list](allow-list.md) and [the signing history](signing-history.md).

## The allow list locked out nodes of an upgraded mesh

Without a hash, the list admitted only keys of exactly the minimum generation. But a rotation of e26886b with `--discard-address-book --reinstate` lowers that minimum,
and a replaced node goes on with its later key. With three such nodes of five, a healthy mesh had no ready node after the upgrade, and `topology activate` could not list their keys.

| Option | Outcome |
|---|---|
| Require a replacement of such nodes | A majority of them would need a restore. |
| Let `topology activate` raise the minimum | The nodes must be peers before that step. It would also change what clients and receipt checkers accept. |
| Admit any unrevoked key until the book has a hash, and then only that key | Chosen. The exact generation protected nothing, because the holder of the CA's key can certify any generation. |

`TestKeyAboveTheMinimumOfABookWithoutHashesStaysAPeer` failed before the change.

## Tried on real processes, without a further finding

- A mesh of e26886b with a replacement, a rotation and a CA rotation: the upgrade, renewal, a rotation without the quorum, an addition, a revocation and replacements. The receipts from before and after stayed valid.
- A mesh of e26886b with an external CA: the upgrade, renewal, a replacement and `--reinstate`.
- Meshes of a884166 and bbf142f with a replaced and a revoked node: the upgrade, a replacement, an enrollment and a rotation.
- A new group of six that lost three nodes: the commands require `--without-quorum`, and the group waits for a restore.

The signing history was read, and tried with one second digest.

## Replaced tests

They are as strict as their predecessors, or follow from the quorum and the new keys of `--reinstate`. One guard is gone: a rotation or an enrollment no longer refuses or asks
while another group than group 0 is down. It can therefore lose a change with `--without-quorum` that only that group has, which is a [documented limit](../../docs/guarantees.md#limits).
