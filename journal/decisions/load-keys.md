# Keys of the load generator

`qcmesh load` derived each signer's key from its public lineage ID, so any client could sign for its committees.

The first plan was only to mix in a secret from `admin/`. It is an HMAC under the authority's key, so every copy of that directory, also one
from the first release, gives all shards the same keys with no new file. That was not enough: the signer used the nonces r, r+1, ..., any client
reads signatures with `GetRecord`, and two signatures with related nonces reveal the key.

`BenchmarkSign`, on a 32-core AMD EPYC virtual machine that was busy with other work (load average up to 136):

| Nonces | Per signature | `crypto/ed25519` in the same run |
|---|--:|--:|
| r, r+1, ... (reveals the keys) | 1.4 µs | 23 µs |
| Random, with `ScalarBaseMult` and one inversion per 512 | 26 µs | 29 µs |
| Random, with a 7.5 MB table of 11-bit windows (chosen) | 12 to 14 µs | 30 to 45 µs |

A secret step between nonces was not built: a few signatures give more linear equations than unknowns. Sealing the committees after a run was
not built either: it leaves them open during the run, and after a killed one.

Signing precedes the timed part, so the cost is a longer preparation and changes no figure. Shards need a later `--start-at`.
