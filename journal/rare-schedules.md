# What only a million schedules found

Runs of 40,000 schedules were clean. The first 828,000 had three failures, all in the client.

## A rollback alarm from a superseded process

Before a re-check on new links, a client audits all owners, and raised its alarm once any majority lacked the acceptance. One reply came from a process that
its successor had already superseded, and one from the owner that had missed the acceptance. The alarm lasts until a restore, so that client would have held the group's calls for good.
Votes never had this fault, because they carry the fenced incarnations.

| Option | Finding |
|---|---|
| Wait for all replies | The owner with the mark may be down, so the alarm is only rarer. |
| Withdraw the alarm when a later vote shows a superseded process | In the trace that process exited before it voted. |
| Hold without an alarm | A client that only re-checks would never report a real rollback. |
| Put the incarnations in the audit reply | Chosen. It is a new message kind, sent only to clients whose request IDs show that they know it. |

## A client that never hears of a retirement

After a failed attempt, a client asked one random verifier for the addresses, and never one that had answered recently. With two of three groups retired,
six of its seven candidates were gone, and calls were held for over 30 s. Adding a recent verifier was not enough: in the next failure the recent links were dead too, after a restore.
The client now also makes sure that one candidate belongs to another group than the one that failed. Three random candidates were rejected by reasoning, because every client
would dial them during an outage of the whole mesh.
