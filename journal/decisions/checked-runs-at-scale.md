# Checked runs with 600 and 1,000 processes

At 2f4ac5e, on one shared machine with 32 vCPUs and one disk: `qcmesh up --nodes N` on 26 of them, and `qcmesh load --warm-up 3s --audit` on six. These are single runs.
In the runs with faults, every 8 s one node in 30 was killed and as many were paused, all for 4 s and at random.

| Verifiers | Certificates a second | Seconds | Kills, pauses | Checked requests | Violations, unresolved | p99 ms | Conflict to stored evidence, p99 s |
|--:|--:|--:|---|--:|---|--:|--:|
| 600 | 15,000 | 10 | 0, 0 | 505,954 | 0, 0 | 299 | 1.1 |
| 600 | 5,000 | 40 | 80, 80 | 628,216 | 0, 0 | 336 | 33.6 |
| 1,000 | 3,000 | 30 | 99, 99 | 285,361 | 0, 0 | 620 | 30.3 |

The second row was repeated at f588a2b: 628,216 checked requests, no violation or unresolved request, a p99 of 554 ms, and 39.0 s to stored evidence.
A repetition of the third sent no load, because its registration ended after `--start-at`.

The slow evidence under faults was not traced.
A first run with 1,000 sent no load, because its registration took longer than the 20 s before `--start-at`.
