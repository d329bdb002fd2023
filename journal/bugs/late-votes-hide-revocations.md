# A busy client kept taking the votes of three faster revoked owners

**Found by** a tester, a model, as a lead from reading. The test showed it.

**Cause.** Only a vote of an open attempt was compared with the known address book. The two owners that knew of the revocation answered after the verdict, or abstained, and an abstention has no version.

**Fix.** A late vote with a newer version makes the client read that owner's addresses. So does an abstention of an owner that has not voted for a second while others gave verdicts.
Verdicts do not wait for that read, or one liar could block them, so the revoked owners still decide for up to a second and a round trip.

**Cost.** At most one small lookup per second and link, which dials nothing, and none while all owners vote with the known version.

**Test.** `TestSlowerOwnersReportTheRevocationOfFasterOnes`.
