# A group that is cut off from a pending proof counts its signer (impossible)

**Found by** a tester, a model. `TestProofThatCannotLeaveItsGroupIsNeverReportedAsStored` has the scenario.

**Symptom.** Group 1 had proofs for 5 s while a partition separated it from group 0, which accepted a certificate that counted those signers.

**Why no fix exists.** No message leaves group 1 after the conflict, and the second caller is another one. Group 0 therefore sees the same events as in a run with the partition and without the equivocation.
It could be right in both only by holding whenever it has not just heard from every group that serves one of the signers:

| Option | Verdict |
|---|---|
| Ask those groups for each certificate | Up to 48 groups per decision, which is the cross-check that the design exists to avoid. One group's outage stops all. |
| Hold unless each has renewed a lease | It bounds the window by a clock and does not close it. One group's outage still stops all, which the tests of availability forbid. |

The promise therefore begins when evidence is *stored*, and no response calls it that, or calls the signer quarantined, until a majority of every affected group has it. The script's proofs are listed as pending throughout.

**What narrows the window.** A proof is flooded at once, ahead of the log, and repeated with each heartbeat, so any one working path delivers it. Every node saves it and stops counting the signer on receipt.
The key with the conflict is never affected. `TestProofSpreadsWhileRegistryGroupIsDown` shows this.
