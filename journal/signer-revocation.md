# Revoking a signer, and reports for a period

## Problem

Only an equivocation could stop a key. A bank that reported a key as stolen had to wait for the thief to sign two digests, or seal every epoch
of every committee of that signer. After any retention run, `evidence exposure` also exited 3, as it does for an unreachable group.

## The revocation

It is a fact of a registry update, and uses the barrier of evidence and late parents. It needs no new message and no new vote field.

| Question | Options | Choice |
|---|---|---|
| Where an epoch keeps it | In `Accused`, with the proofs; in sets of its own | Its own. Owners skip the signatures of accused members, so a revoked signer's conflicts would never become evidence. A mutant keeps that option. |
| The verdict between the entry and its marker | Refuse, as for logged evidence; hold | Hold. A refusal would be final too, because its majority has the entry. But a hold says what is true: the command has not succeeded, and other groups may still accept. The cost is holds for as long as an affected group is down. |
| The status | A new vote field, as for a quarantine; the signer list | The list. Released clients reject an unknown field or reason, but pass an unknown status on. The vote with the longest log supplies it. |
| Marks | All valid signers; without the revoked ones | Without. Otherwise every later release that still carries the signature would be listed as exposed, although it never relied on it. |
| The update's format | `v2` for all; a trailing field under `v1`; `v2` only where needed | Only where needed. A restore signs journal entries again and recognizes them by hash, so equal updates must keep equal bytes. Opening tries `v1` first, so a replay pays no second signature check for routine updates. Snapshots follow the same rule. |

The released client (direct votes, coordinated mode and `VerifyAt`), gateway and receipt checker gave the right verdicts; Go programs see the status `unknown(8)`.
The released `committee` command skips a `v2` update as it does any with a bad signature, and shows the signer as counted. Administrators and auditors must upgrade.

Wrong guess: that random schedules would reach a hold during a revocation by blocking its barrier for 1.5 s. None of 400 did, because
most fault phases end before the 1 s for which a request waits. Blocking the relays too reached 2. A phase of its own reaches 15.
The mutant that counts the signer until the marker arrives still needs a scenario: 0 of 200 random schedules found it.

### Time until it holds everywhere

`qcmesh load` sent 333 certificates a second per group, a group's share of the peak, with 2,000 committees and 20,000 signers. Meanwhile 60 members of the
30 busiest committees were revoked, alternately through package `admin` and with the command. The first figure runs from before the signature to the
return, with the journal's syncs. The command first downloads the registry. All processes shared 12 cores with other work; the load average of the 32-core machine is given.
Every history passed the checker.

| Nodes | Load average | Signature to return, ms: median | Maximum | Whole command, ms: median | Maximum | p99 of new certificates, ms |
|---|---|---|---|---|---|---|
| 20 | 55 | 30 | 71 | 192 | 357 | 34 |
| 20 | 96 | 42 | 112 | 349 | 618 | 52 |
| 20 | 90 | 31 | 82 | 238 | 460 | 21 |
| 60 | 124 | 103 | 514 | 689 | 1,228 | 2,870 |
| 60 | 52 | 31 | 96 | 240 | 385 | 278 |
| 60 | 80 | 51 | 170 | 353 | 978 | 3,824 |

The target of 200 ms held in five of the six runs, but not for the whole command. With 60 nodes the cores were saturated: a run without
revocations had a p99 of 14.9 s, at a load average of 149. So these runs cannot show whether revocations slow other requests. The 11 to 14% of
certificates that they turn into refusals count against the quota for records that no acceptance needs.

## Completeness of a period

`--since` must know whether a prune deleted a release of the period. The log had no times.

| Option | Outcome |
|---|---|
| The time of the prune, from a clock | Last night's prune of 90-day-old epochs would make every period of more than a day incomplete. |
| The journal's file times | An auditor has no journal, and retention already stopped trusting them. |
| Each node remembers the latest time that it pruned | A node that refills from an empty disk has never seen those records. |
| A time in each prune | Every prune would need `v2`, which released tools skip, and compacted epochs keep no state. |
| One *horizon* for the whole log, in an update after the prune (chosen) | The command stores the seals, reads the latest time from the owners' summaries, prunes, and records it. |

A horizon names the count of stored prunes that it covers, so a concurrent or interrupted prune leaves it unknown instead of wrong. The next change then records
an owner's current time, which also dates the prunes of earlier releases. One horizon is coarse: pruning a live epoch by hand moves it for all committees.

Wrong guess: that one scan suffices. Owners outside group 0 reject it until gossip brings the seal's marker, and the fallback would then have dated a routine prune as today. It retries.
Another: that two listings of one release have the same `time`. They differed by 1 ms in 2 of 3 runs, until anti-entropy had joined the marks. Periods therefore overlap.

## Alerts

The state does not record when a parent was declared. The gauge counts related pairs of signers, not epochs, because a daily roll
doubles the count of epochs with related members, and would raise an alert every day.
