# A key was accepted after a refusal as sealed

**Found by** a model that reviewed the second release.

**Symptom.** With a pending seal at one owner, a call was refused as sealed with no listed digest. The other four owners then accepted the key.

**Cause.** The collector took `REASON_SEALED` from any one deciding vote. Below the threshold, an owner with the seal agrees with owners that lack it.

**Fix.** Such an owner first has a majority answer a merge, and lists their marks. That also protects released clients.

Reporting only stored seals looked sufficient, and is not: one owner endorses, the seal is stored at three, another of those refuses together with the
two that lag, and those two then endorse.

| Other field that one vote can set | Finding |
|---|---|
| `historyIncomplete` | It comes with a seal, and had the same fault. |
| Quarantined | Sound. It needs the marker, which follows the barrier. |
| A listed digest, `QUORUM_LOST` | It claims only a possibility; see [marks without a quorum](marks-without-a-quorum.md). |
| The restore ID | One vote ended a client's audits. It now takes all deciding votes. |

**Cost.** By count, 40 peer messages and one round trip for a sealed certificate below its threshold. An owner without peers holds it.

**Tests.** `TestSealAtOneOwnerIsNotReported`, `TestSealedRefusalListsADigestWhoseVotesAreInTransit`, and the simulator's rule "seal finality".
