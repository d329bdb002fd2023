# A ledger that pays once, and the Java example

## Problem

A model that followed the manual as an integrator ran four instances of a service, and they paid one certificate four times.
The manual had one sentence on this, and every example ended by printing "pay".

## Where the guard belongs

The mesh could accept a certificate only once. That was not built: the response can be lost, or the service can die after it, and the retry
would then be refused with the money unpaid. A reissue under another round would also pass. Only the transaction that moves the money can decide.

Each variant below ran against `test/release/testdata/check_ledger.py`, whose barrier gives all four instances their verdict before any starts its transaction.

| Variant | Result |
|---|---|
| A `SELECT` before the verdict, and no constraint | 4 payments. This variant stays in the test, to show that the barrier forces the race. |
| A unique head digest | 3 payments for four certificates of one payment: a new `MsgId` or CRLF changes the digest. |
| A unique UETR, without a transaction | A kill after the insert leaves the payment recorded and no money moved, and every retry reports "already paid". |
| A unique UETR, and payment on anything but a refusal | It pays on a hold. |
| A unique UETR, in the transaction with the balances (chosen) | One payment in every case. |

A "pending" row before the verdict was not built. It needs a lease and a recovery job, and protects nothing, because asking the mesh again is always safe.

The `SELECT` stays, although it is no guard. Without it and the one after the verdict, a paid message whose certificate later loses its quorum would be reported as "do not pay".

The test kills at each executed line through `sys.settrace`, so the example has no test hooks, and a new line is covered without a change.
It does not kill inside SQLite's commit, or cut the power.

## Java

The JDK has no JSON parser, and its HTTP client has no Unix sockets. Mutual TLS to one verifier would trust that verifier, and a gateway on a port needs
`--trust-local-users`; an example that people copy should need neither. So it writes an HTTP/1.0 request to the gateway's socket, and uses Gson.
It reads the payload from a file, because the JVM decodes arguments by locale, which can change the digest.
