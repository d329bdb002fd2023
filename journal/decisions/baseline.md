# The baseline commit

Tag `baseline` is commit 1182a4b: the first version that ran the main job end to end. It verifies with curve25519-voi, allocates per
message, and has no tuning. One run each of `qcmesh load --duration 5s`, on a 32-vCPU AMD Zen 5 virtual machine that other builds and tests
kept at a load average of 40 or more. Every history passed the checker, with nothing unresolved.

| Processes | Offered | Achieved | p50 ms | p99 ms | CPU µs | Peer messages | Mean RSS MiB |
|---|---|---|---|---|---|---|---|
| 5 | 20,000 | 19,532 | 83 | 405 | 433 | 8.5 | 128 |
| 50 | 10,000 | 9,946 | 22 | 109 | 1,252 | 9.2 | 47 |
| 600 | 3,000 | 1,790 | 1,315 | 3,470 | 8,575 | 38.7 | 42 |

scheduling.md compares it with later commits in alternating runs.
