# Replacing the authority key and the CA

## Problem

The authority's public key is in the genesis, which every store, anchor and receipt names, and `ca.pem` held exactly one certificate.
A lost or stolen key therefore meant a new mesh. The options below were weighed by argument; only the chosen ones were built.

## Authority

Three kinds of document have three lifetimes. Updates are in the log, which a restore can shorten. The address book and restore orders
must work while the log has no majority.

| Option | Verdict |
|---|---|
| A rotation entry in the log | A lost key could not be replaced when a restore needs it, and a restore would undo the rotation. |
| A key list in each node's `config.json` | Nodes would derive different states from one log while the file spreads. |
| A fourth document, gossiped separately | The log still needs its own copy to stay deterministic, and every other document needs an ordering against it. |
| Every document carries the chain of keys | Chosen. There is no new message, entry type or stored value. A replay signs anew, and so restores the rotation in the log by itself. It costs 17 bytes, and 128 per generation, in each document. |

Three traps shaped the rest.

- A stolen key can sign address book version 2^64 - 1, which would outrank every later book. Comparing (generation, version) would have changed gossip,
  votes and lookups. Each generation instead owns a million versions, so all comparisons stay as they are.
- A restore signs the journal anew, and commands fill the journal from the log and from `received-updates/`, where a node saves an update before it
  checks the generation. A rejected update would have come back with the new key's signature. The state now does not list such updates, and
  the other sources accept only the current generation. The price: an honest update of the old key that is in no journal and no surviving log is only reported.
- With every disk rolled back, nodes would obey the old key's restore order. They keep the generation outside `data/`.

The first key signs the enrollment, so its thief can sign another. The log admits only one, which is why enrollment goes to the log first, while a
rotation goes to the address book first. A node that holds the losing enrollment stops when it sees the log.

The recovery key is read on the administrator's machine for the length of one command. Signing the link on an air-gapped machine needs no format change, and is not built.

Five mutants cover the admission rules, and scenarios catch each. Random schedules do not rotate keys.

## CA

A client's `tls.Config.RootCAs` is fixed. `InsecureSkipVerify` with a callback would follow the file, but three callers replace `VerifyConnection`,
and one mistake would disable all checks. Each dial instead clones the configuration with the current pool.

A running node refuses a `ca.pem` that shares no CA with its current one, because that is usually another mesh's file. The same rule
at clients would strand them: they read the file only in a handshake, and can miss the step that has both CAs.

For a company's CA, a subordinate CA for the mesh would be simplest, but leaves a signing key in `admin/`. With leaf requests, the role in
the subject is not enough, since a payroll server may have `OU=administrator`. The certificate must name the genesis hash, and come directly from a listed CA.
An authority signature inside each certificate would also bind a careless CA, but would tie every certificate to a key that can be rotated.

The first sweep of a retired CA's connections read certificates from `tls.Conn`, which had none left for a framed connection. Every node crashed in
`ca retire`, and the test under load showed it. The connection table now keeps the certificate.
