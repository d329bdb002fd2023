# One value per Paxos ballot

## Problem

A ballot includes its proposer's incarnation, but a proposer that is silently reverted keeps that. It proposed a second value with the same ballot, the acceptors
acknowledged it, and the registry log forked in a group of six. The bounded model found this, and the simulator reproduced it.

## Options

| Option | Result |
|---|---|
| Only the acceptor rejects a second value | Still forks: the next proposer sees both values and takes the wrong one. |
| The reply has a flag for a rejection | Not built. The reverted proposer would count the delayed votes for its first value. A vote has the hash of the acceptor's value instead. |
| The proposer reads all five other acceptors, and keeps a value that three have | Generalized: a value is possible if its holders, the acceptors that have not told, and the ballot's owner are a majority. This holds for any group size, and often needs fewer replies. |
| A recovery copies either value | Forks with one silent and one stale owner: the stale one turns 3 against 2 into 2 against 3. |
| A recovery copies neither, and stores that its vote is unknown | Chosen. The stored format is unchanged: an accepted ballot with an empty value. |
| Every recovery does that | A cold start would make every acceptor unknown. A disk that has a value of that ballot keeps it, and a trusted disk without one copies nothing. |
| The ballot includes the value's hash | Not built or measured. Two values for one ballot become impossible, and so does the wait below. But every entry needs phase 1 again: two round trips and commits instead of one, twice for each quarantine. |

## What remains

Two acceptors have each value, and the fifth recovers on a stale disk. ([An unvouched one waits](../bugs/registry-wait-shows-only-in-the-log.md).) The acceptors' states are then the same whichever value was chosen, so the proposer waits.
Gossip ends that if any node has the entry. Otherwise the registry takes no entry until a restore of group 0, during which any value may be proposed. Decisions on known committees go on.
With a tie, an unreachable acceptor can also delay the entry until it returns. If either matters in practice, the last option removes both.

**Tests.** `reusedballot_test.go` and three mutants. `TestValueSelectionKeepsAChosenValueInEveryGroupSize` enumerates the replies for 1 to 9 owners.
