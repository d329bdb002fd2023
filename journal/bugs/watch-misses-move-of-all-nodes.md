# `evidence watch` misses the move of all nodes (open)

**Found** by a tester, a model, with `open/watch_misses_move_of_all_nodes.py`.

**Cause.** Every address that the paused watch knows is closed, and nodes never dial a client.

**Why no fix is possible.** The watch sees the same refused connections as in an outage, through which it must wait, so it cannot exit. Nothing that it can reach has the new addresses.
It prints each failed attempt, reads `config.json` again every 3 s, and then continues without a gap. A DNS name or a load balancer in `endpoints` survives any move.

**Test.** The script, which is expected to fail.
