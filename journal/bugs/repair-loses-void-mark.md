# A repair left two owners with different records

**Found by** the simulator, in the random schedule with seed 711860 at 49a6a57.

**Symptom.** One owner had a mark, one had it as void, and the third had neither, for good. The mark had been proved void, so no acceptance was lost.

**Cause.** A restore ended the first owner's dispute. The third owner had the void mark too, and then lost that record to damage. A repair takes any record with the lost one's
fingerprint and keeps the cursors into the peers' logs. But the fingerprint omits void marks, no owner copies them, and the cursor had passed the first owner's mark.

**Fix.** A repair joins the peer's void marks as ordinary marks, and disputes them. Copying them as void would let one liar remove an acceptance.

**Cost.** The repaired owner lists such a digest until its own read decides, and for good in a restored epoch.

**Tests.** `TestRepairFromARecordWithAVoidMarkLeavesEqualRecords`. The seed passes at 49a6a57 with this change alone.
