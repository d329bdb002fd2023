# The order of a client's backlog

## Problem

Calls beyond a client's window waited in a stack, because under lasting overload a queue always sends the call that is about to expire. Just below the capacity, though,
a backlog forms at every slow moment of the owners and rarely empties. The oldest call of a stack waits for all of that time, although the group decides every call that is offered.

## Options

The model of `flow/model_test.go`: four clients, a capacity of 3,000/s that varies by 30%, a timeout of 2 s, and seeds 1 to 3.

| Load over capacity | Order | p50 ms | p99 ms | Slowest, ms | Timeouts |
|--:|---|---|---|---|---|
| 0.9 | Stack | 30, 31, 29 | 222, 272, 226 | 1,107; 1,988; 743 | 0 |
| | **Queue, until the oldest call has waited 250 ms** | 32, 34, 31 | 101, 143, 111 | 136, 190, 149 | 0 |
| 0.95 | Stack | 38, 35, 39 | 596, 615, 443 | 2,000; 2,000; 1,503 | 87, 36, 0 |
| | **Queue, then stack** | 44, 48, 48 | 149, 176, 143 | 180, 222, 176 | 0 |
| 1 | Stack | 41, 42, 41 | 1,288; 1,546; 808 | 2,000 | 118, 266, 70 |
| | **Queue, then stack** | 76, 90, 57 | 225, 206, 142 | 269, 248, 189 | 0 |
| 1.1 | Stack | 46, 47, 47 | 2,000 | 2,000 | 1,182; 1,638; 1,528 |
| | **Queue, then stack** | 64, 67, 65 | 2,000 | 2,000 | 1,335; 1,525; 1,261 |
| 1.5 | Stack | 53, 54, 53 | 2,000 | 2,000 | 11,270; 11,560; 11,550 |
| | **Queue, then stack** | 58, 57, 58 | 2,000 | 2,000 | The same |

The wait is also at most a quarter of the call's timeout, so that the calls of a retry storm keep most of theirs. A paced client's backlog stays a stack: it is far above its share.
The gateway's ordered calls were a special case of the stack, and are now entries with a longer wait.

Not built: a queue of the recent calls above a stack of the old ones. Under lasting overload every call that is sent would have waited the full 250 ms.

**Wrong guess:** that the stack caused the few calls without a verdict near saturation. Those were [forgeries](../bugs/busy-owner-holds-forgeries.md).
