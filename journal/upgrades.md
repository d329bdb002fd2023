# Upgrades on real processes

`test/upgrade` opens saved stores, but nobody had followed the changelog's steps on a running mesh. These runs did, from bbf142f and a884166 to d5a8bf9.

## Method

Each release ran 15 nodes on six loopback hosts, on ten cores of a shared machine. The nodes ran from copies of their directories, so each "copy it to its host" was a real step.
The mesh had an equivocation, a late parent, a seal, a prune, a revoked identity and, at a884166, 60 receipts. Services built from the releases sent 50 certificates a second each, and logged every verdict.

```sh
old load --rate 4000 --duration 60s --timeout 60s --clients 30 --committees 200 --signers 2000 --audit --history load.history &
new status; new status --safe-to-stop node-7    # after 35 s; then node-7 alone was upgraded anyway
# Stop all nodes, and start them with the new binary.
new authority enroll --recovery-key recovery.pem    # from bbf142f only
new identity renew; new identity renew bank-7 bank-8    # then copy each cert.pem
# Start another service of all three versions, and a gateway of the last two. Wait for the load.
new acceptances --since 2020-01-01T00:00:00Z
new check load.history
```

A re-check would accept a lost certificate again. So the services' logs were compared with `acceptances`, and no acceptance of the load has a time within its audit.

## Results

| | From bbf142f | From a884166 |
|---|--:|--:|
| Rolling upgrade | Impossible; `status` says so | The same |
| From the stop until 15 nodes are ready | 1.5 s | 2.4 s |
| `load`: accepted, unresolved, violations | 240,000, 0, 0 | 240,000, 0, 0 |
| Its longest wait for an acceptance | 2.3 s | 1.9 s |
| Acceptances of the services that ran throughout; missing | 5,510; 0 | 12,198; 0 |
| Acceptances of the services that started afterwards; missing | 10,678; 0 | 10,080; 0 |
| Earlier proofs; missing | 90; 0 | 91; 0 |
| Earlier epochs; missing | 272; 0 | 272; 0 |
| Earlier receipts that verify | None exist | 60 of 60 |

No service or gateway got another answer than `accept`. Seven prepared certificates had the same verdict, weight and signer statuses before and after.
`committee`, `lineage` and `record` agreed too, and the revoked identity stayed rejected. An earlier pair of runs, to 868114d at 1,500 a second, also lost nothing.

The changelog's warnings were true. Both releases refuse an upgraded store, and print a revoked signer as `unknown(8)`. The `committee` of a884166 counts that signer, and its `restore` calls the journal damaged.
The `status` of bbf142f does not know about protocols, and calls a node of a mixed group safe to stop.

One more mesh of five nodes went from bbf142f through a884166 and an external CA to 868114d. It kept all 736 acceptances and its receipt.

## What the runs changed

- The changelog did not say whether the second release can be skipped. It can.
- Its `identity renew` exits 2 under an external CA, where that step is not needed.
- The manual's procedure for an external CA left out the services and the copies of `cert.pem`. Its `ca retire` therefore failed when nodes ran from copied directories.

Not run: the steps for systemd, Docker and the files in `deploy/`, and a replacement of a node that bbf142f had replaced.
