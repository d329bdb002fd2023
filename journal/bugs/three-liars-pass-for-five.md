# Three liars in a grown group passed for a majority of five

**Symptom.** An audit of a mesh that had grown from five owners to six started a new Go client beside three lying owners. The client accepted 12 of 12 forgeries, although P9 promises
to tolerate three liars of six. A verifier that forwards a request had the same fault after each start.

**Cause.** A client learned of the growth only from the nodes: by one renewed certificate, or by three votes. A node's earlier certificate stays valid for up to a year and states five owners.
Liars that present those, and answer before any honest owner, look exactly like a group of five with two owners down.

**What is possible.** A client must accept from that group of five. So one whose files all predate the growth cannot be made safe; some input that the liars do not control has to change.

| Input | Result |
|---|---|
| `"replicas": 6` in `config.json` | Safe, but it rejects every honest node whose renewed certificate is not installed yet. Tolerating those would let a wrong 6 in a mesh of five cost a spare owner silently. `identity renew` does not write the file, and an auditor takes the genesis from it. |
| A new field in `config.json` | Released clients reject unknown fields, and renewals would not add it. |
| New keys for all nodes, and the old ones revoked | A client learns of revocations from the same nodes, or from a file. It would also mean five replacements per group. |
| **The client's own certificate** | Chosen. The CA already states the size, and every client must get a new certificate within a year, so the fix reaches all of them without a further step. |
| **A verifier's address book** | Chosen for forwarding. |

My first plan was to read the certificate in `GetClientCertificate`. A liar can skip that callback by asking for no client certificate, so `client.New` reads it instead.
At first it missed the certificate if a program passed only the loaded `tls.Config`, replaced its CAs, or called `WithIdentity`. The `tls.Config` now carries it.

**What remains.** A client that starts with a certificate from before the growth tolerates two liars, as it did before, until it reaches an honest owner with a renewed certificate, or three that vote.
So does a program with its own `GetClientCertificate`, unless it sets `Replicas` to 6. Receipts of five must stay valid, so only `--replicas 6` rejects one that three stolen keys have signed later.
The command's warning had claimed that renewing the nodes' certificates ends that risk; it does not, because the keys stay the same.

**Tests.** `TestIdentityFromAfterTheGrowthCountsNoThreeOfFive` on real processes, and `TestThreeLiarsOfSixDeceiveNoClientWithARenewedCertificate` and `TestThreeLiarsOfSixDeceiveNoForwardingVerifier` in the simulator.
The simulator had missed the bug because its liars claimed six initial owners in a grown group, which no client counts.
