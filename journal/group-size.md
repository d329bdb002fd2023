# The group size, and other typed settings

## Problem

A client took its majority from `replicas` in its `config.json`. With 3 in a mesh of five, two nodes gave it an acceptance, and
the other three then accepted a second digest. The field existed because a lying verifier can report a size of one.

## The source of the size

| Option | Result |
|---|---|
| The larger of the typed and the reported size | Hides the mistake, and a liar that answers first confirms a small typed size. |
| The signed address book | It has no size, and a client has no authority key. |
| A field in each vote | Released clients reject unknown vote fields. |
| **The URI in node certificates** | Receipts already rely on it. It arrives with each handshake, and costs a call nothing. |

The typed value is now only compared. Certificates without the URI fall back to the verifiers' reports, and there a typed size below five needs
the same confirmation as a reported one.

## Clients that still trust the typed size

Such a client never sends its size, and ignores the one in a lookup reply. To each node, one that assumes 3 sends what a correct
client sends that cannot reach node-3 and node-4. So verifiers cannot refuse only the wrong one:

| Idea | Why it fails |
|---|---|
| Votes that count only in threes | Every rule of the collector is pairwise, so any two of three compatible votes are compatible. |
| A group number that only the right size maps to the owners | The owner is 5 × group + slot modulo 2³², which has one solution. Other node numbers need other certificates. |
| Disagreeing votes, to see after how many the client repairs | The evidence would be a missing message, which a slow network also produces. |

Verifiers can make its verdicts true instead. Every minority that it could count includes node-0 or node-1 in groups of five. Those two withhold a vote from
such a client until they have coordinated the same verdict. A wrong client therefore holds without a true majority, and is still served with one. A correct
client decides on the other three votes as before. It needs the peer network only when one of those three does not answer it. The extra CPU time of the two nodes was not measured.
P9 cannot be restored for a wrong client, since liars skip the confirmation.

Current collectors identify themselves by request IDs from 2⁴⁷ on. A new ALPN name or request field would have needed a negotiation with older verifiers.

## Other typed values

| Value | Checked against |
|---|---|
| `mesh`, `authorityPublicKey` | The address book's signature, and the mesh URI |
| `replicas`, `initialGroupCount` of a node, an administrator or an auditor | The mesh URI, a hash of all four, which every new certificate has; before a renewal, a node certificate's size and the store's identity |
| `node` | The certificate's name, from which group and slot follow |
| A program's own `tls.Config` | The server's mesh URI must equal that of `Certificates`. |
| Field names | `sigs.k8s.io/json`. `encoding/json` ignores case and lets the last duplicate win. |

A hosts file has nothing authenticated to compare with. Its parser already rejects repeated hosts and near-identical sites.
