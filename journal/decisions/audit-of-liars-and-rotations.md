# Auditing liars, key rotations, growth and early votes

## Problem

No black-box check covered P9, a rotation of the authority key or the CA, a growth or a following backup under faults. The audit's stores refill in milliseconds, so it hardly met early votes either.
A model that had written none of that code did this check.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A liar | A modified verifier; a proxy with the node's key | The proxy. It needs no hook in the product, and real votes give it the right vectors and checkpoints. One more liar must deceive a client, which shows that the lies work. |
| Rotations | Behind the audit's peer proxy; without it | Without it. The proxy ends TLS, which is what a rotation changes. That driver therefore has no partitions. |
| Early votes | A large store; slow links | 150 kB/s per peer connection. The scenario waits for `votesEarly`, so it cannot pass without reaching that state. |
| CI | With or without the new driver | Without. It takes two minutes, and its faults depend on timing. |

## Findings

| Finding | Cause |
|---|---|
| After a growth, three liars of six made a new Go client accept 12 of 12 forgeries. | They presented their certificates from before the growth, and voted as three of five. The client's `config.json` still said five, and the honest owners were paused. A client's own certificate now states six, and the same scenario passes. A client whose files all predate the growth still tolerates only two liars. |
| A short audit failed once with "the stored proof changed", at a load average of 70. | The checker was wrong. A backup can have a pending proof of a signer, while the erased log had another. The restored log takes the pending one, which `restarted` documents. That run's record was lost; conflicts in flight at the backup reproduced the message in the second restore, for 8 of 104 signers. The checker now allows a change only across a restore that erased the proof. |

The first run of the liars missed the first finding: its new client asked an honest node of another group first, and learned the size from that certificate. The client now asks a liar first.

The first scenario of early votes missed a binary that votes on every key without reading it, because the lagging owners caught up before the conflicts.
They now stay cut off from the owners that have the records, and that binary gives a second digest.

## Results

The nodes and the driver shared three cores with other work, so the runs say nothing about latency. They found no other violation.

| Run | Group size, anchors | `Verify` calls |
|---|---|--:|
| Rotations, a replacement and liars | Six, declared | 6,099 |
| Rotations, a replacement and a growth | Five, undeclared | 7,025 |
| A growth and liars | Five, declared | 2,794 |
| The same after the fix | Five, declared | 2,897 |
| A rotation, a replacement, a growth, and a restore from the backup alone | Five, declared | 3,021 |
| Both scenarios of early votes | Six, declared; five, declared | 2,727; 1,774 |

The changelog's steps, and `up` alone, upgraded meshes of ten nodes from bbf142f, a884166 and e26886b. Acceptances, statements, proofs and old receipts survived the upgrade, a growth and a restart,
and second digests for old keys were refused. The anchor directory was a scratch directory, and no systemd unit was installed. The README's commands worked from a fresh clone and from the archive.

## Replaced tests that are strict again

| Test | Now |
|---|---|
| `TestVotesAfterTheDeadlineSlowAClient` | Late votes must leave exactly as many required requests as timely ones, and one request for a credit. The original expected none, which credits have ended. |
| The link guard | It names the two assembly files, and only `client` may link them. |
| A cold start during a growth | Only a group with under four running owners is excused, instead of every group. |
| A repeated update in the simulator | Only a long pause excuses an active owner's "unavailable", instead of any recovery. |
| The mutant without both cursor limits | It stays, because the served position hides the other limit except after an upgrade. `TestCursorOfAnEarlierReleaseEndsAtTheNextBoot` has that case. |
| The rehearsal's added nodes | A second test keeps them running during the recovery. `resume` may be rejected there, by design, so it then repeats the command without them. |
| The read interval | `TestSequentialCallerMeetsNoReadInterval` checks it on a real event loop. |
