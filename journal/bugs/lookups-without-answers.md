# Lookups took all CPU time of a client that could not reach the mesh

**Symptom.** With 600 verifiers, the load machines whose network was congested used 7.5 of 8 CPUs from the epoch rollover on, sent almost nothing, and had not finished two minutes after the load.

**Reproduction.** `qcmesh load --rate 700 --clients 48 --timeout 10s` on two CPUs, with 300 verifiers that are paused. That used a third of the CPUs. With a build that also
treats every placement as unknown, it used all of them.

**Cause.** After a rollover, a client that has not read the new page of placements needs a lookup for nearly every call, because each is for another of 2,000 epochs.

| Defect | Fix |
|---|---|
| Each lookup, and each further verifier that it asked, sorted the seeds and built a map of all endpoints. That was half of the profile, and its garbage most of the rest. | The directory caches the list. |
| Each unanswered lookup asked 6 to 16 random verifiers, and dialed those without a connection. | After an unanswered lookup, only one runs at a time. Any answer ends that. |
| A page of about 50 KB that took over 1.7 s was discarded, so a congested client asked for it again and never had it. | Its placements still count. |
| Each closed connection compared every open lookup with every other. | One pass |

With these, the reproduction uses 0.26 CPUs instead of 1.77, in one run of both builds side by side.

A limit on the lookups of a healthy client was not built: the calls for one unknown committee would delay those for a new epoch.

**Tests.** `TestUnansweredLookupsRunOneAtATime`, `TestAnyAnswerStartsTheLookupsThatWait`, `TestOverduePageSparesTheLookupsOfItsEpochs`, `TestLookupTargetsAreListedOnlyAfterAChange`.
