# With very few descriptors a gateway was `SERVING`, but decided nothing

**Found by** a tester of clients, which is a model. With limits of 13, 15 and 17 descriptors, 0 of 10 certificates were accepted while the health check said `SERVING`. With 19 to 32, all were accepted.

**Cause.** Health checks and votes [close each other's idle connections](gateway-at-descriptor-limit.md). At those limits the status calls still got through, but a vote never had a majority of links.

**Fix.** The gateway exits 2 at its start if the limit is below 32, and names it. A limit that is lowered later is not checked.

**Test.** `TestGatewayRejectsALowDescriptorLimit`.

**Open.** Another tester, a model, paused two nodes in each of six groups (`open/gateway_holds_at_minimum_descriptor_limit.py`). Of 48 certificates, 1 to 7 were accepted with 32 descriptors, 24 with 48, and at least 44 with 64.
Probably dials to paused nodes keep descriptors that no eviction frees. That was not traced.
