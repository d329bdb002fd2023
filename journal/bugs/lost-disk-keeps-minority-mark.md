# Lost disks make a lagging owner's mark permanent (a limit)

**Found by** a checker of random histories, on real processes and a saturated machine. One listing lasted into the final reads.

**Symptom.** A digest whose signers were quarantined before its first request is listed as possibly accepted, also after all faults have ended.

**Cause.** That history was not kept. Two further runs on three CPUs had the symptom, and their faults show how:

| Lagging owners | Before the mark was void | Owners with the mark |
|---|---|---|
| One, cut off from its peers | One peer got a corrupt disk, and another an old one. | 3 of 5 |
| Two, cut off from their peers | One peer got a corrupt disk. | 3 of 5 |

An owner with a stale disk copies the mark and cannot dispute it, so no majority can ever rule it out.

**No fix is possible.** In a second history, the lagging owners and those that later lose their disks accept the certificate just before the evidence exists, and the other two miss that request.
After the loss, all five disks are the same in both histories, except for the mark's time, and no step may depend on clocks. The second history must list the digest, because money may have moved.

**Narrowed.** The same listing also arose [without a lost disk](interrupted-recovery-keeps-mark.md), which is fixed. The code is still conservative for a stale disk that has the refusing fact:
that disk may be from a resumed memory snapshot, whose other continuation endorsed the certificate.

**Test.** `TestDigestIsListedWhileNoMajorityCanRuleItOut` runs both histories.
