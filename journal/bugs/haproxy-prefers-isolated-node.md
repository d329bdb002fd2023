# HAProxy returned callers to an isolated verifier

**Found** by a tester, a model. One verifier lost its peers, but not HAProxy. Its callers reconnected after each hold, and got only holds for 30 s.

**Cause.** Such a node is ready, because it can still vote for Go clients. With `balance leastconn`, each caller that left made it the emptiest server.

**Fix.** `balance roundrobin`.

**Cost.** A restarted verifier gets its share of long-lived connections more slowly.

**Test.** `TestHAProxyServesWhileTwoVerifiersAreDown`, `clients/haproxy_prefers_isolated_node.py`.
