# Who checks the unverified records of a listing

## Problem

Owners store a [prechecked](client-prechecks.md) certificate unverified, and no listing may show a forgery. So each of the six owners checked each record of a scan,
on the CPUs that serve payments. A group listed about 6,000 records a second, twice its peak rate.

## Options

| Option | Result |
|---|---|
| Divide the records among the owners | An owner that fails, lags or lacks a record forces a second pass, and the command must still distrust the other five copies. Not built. |
| Owners store the result of a check | The first listing costs the same, and rewrites the whole log. Not built. |
| **The command checks** | Chosen. It already joins the owners' copies, and has the members' keys. |

A request that sets `include_unverified` gets those marks in a field of their own, so a caller that does not know the field cannot mistake one for a mark. Any other request is checked by the owner, as before.
The command joins an unverified mark only with copies that have the same signature bytes, checks each such variant once on all CPUs, and only then joins it with the rest.
Joining by digest first would have been wrong: a forgery with the digest of a later, real release would have given that release its time, client and signers.
Signatures that a verified copy also has need no check. An exposure checks only the marks that it lists.

## Measurements

`go run ./cmd/prechecks --cases client:listing:3000 --duration 8s --clients 20` in `bench/`, in three alternating pairs. Six owners and the command shared three CPUs with AVX-512 IFMA, on a busy machine.

| `acceptances` of 30,000 records | Seconds |
|---|---|
| Every owner checks | 3.0, 2.8, 2.9 |
| The command checks | 1.5, 1.5, 1.4 |

The rest includes six transfers of each record, and the JSON. The price is that one machine checks for all groups, and that an exposure now transfers the signatures of unverified records.
