# A group's restart with 10,000 clients

## Problem

When all owners of a group restart at 3,000 certificates a second, every client needs new connections before its next verdict. The goal is a p99
within 250 ms from the third second on, and no call that reaches its timeout of 10 s.

`bench/cmd/restart` kills the six nodes, and starts them 3 s later. Each node has two vCPUs of an AMD EPYC without AVX-512 IFMA, and the generators have
the other 20. All share one disk, and all clients share one address. With `--power-loss` a firewall rule and `ss --kill` hide the crash from the clients.
