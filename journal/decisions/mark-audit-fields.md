# The time and client of a mark

## Problem

`GetRecord` showed a mark's time and client to every identity, so one bank could see when another checked a release.
The two fields also changed between reads. Each owner stamps a mark with its own clock, a read joined the first three replies,
and the join kept the fields that it saw first.

## Options

| Option | Result |
|---|---|
| Keep the least (time, client), and put both in the fingerprint | Not built. The owners' times differ for nearly every key, so anti-entropy would fetch and rewrite nearly every record. Stored fingerprints would also change. |
| The coordinator stamps one time for all owners | Not built. Two racing requests still give two times, and a client that asks the owners directly cannot be trusted with it. |
| Keep the least pair, outside the fingerprint, and read a majority | Built first. The join is commutative, but `TestEveryReadShowsTheSameMark` fails on its first seed: two majorities have different minima. |
| The same, and wait 100 ms for all owners | Chosen. That test passes, and neither a re-check nor a copy writes anything. |

## Cost

With an owner down, `GetRecord` takes 100 to 200 ms, because the coordinator checks its deadlines every 100 ms. If that owner has the
earliest mark, the read shows the next one, [unless an earlier read has saved it](../bugs/order-dependent-details.md). Verdicts never use these fields.

A client still sees its own identity and time, which released programs may rely on. It learns from an empty field only that
somebody asked earlier, which the mark itself already says.
