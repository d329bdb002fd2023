# Witnesses missed the rollback of a group that voted early

**Found by** a review of early votes. A group stopped, was saved, started with long copies, accepted a certificate by early votes, and returned to the images under false declarations.
It then accepted a second digest, although its witnesses ran throughout. That is outside the fault model, but witnesses had caught it before early votes existed.

**Cause.** Only active nodes reported. The gap was 250 ms before early votes, and then as long as a copy.

| Option | Outcome |
|---|---|
| Report like an active node, and change nothing else | Every restart during early votes would leave the disk behind its own report. The mutant "a restart loses them" is this variant. |
| Count a report as lost only if the disk never chose its incarnation | Needs no stored value, but misses an image of the same recovery. |
| Advance the disk's last active incarnation at the first early vote | Rejected unbuilt: new disks, foreign fences and disputes all depend on that value. |
| Store the last early incarnation and its end apart | Chosen. It costs one write when early votes begin, and one when they end without an activation. |

Reports of early voters start no anti-entropy. A new disk sends none, because `registry apply` takes a report as the end of a first start.

**Tests.** `TestWitnessesCatchARollbackOfAGroupThatVotesEarly`, `TestReportsOfEarlyVotesMarkNoIntactDisk`, and four mutants.

Seed 220041578 of `TestSchedulesWithPrechecksAndForgers` failed at the same time, for another reason. The simulated store relocated a salvaged record after its verifier had
stopped to discard that store, and the checker judged the record by the epoch that had caused the stop. It now ignores the writes of such a store.
