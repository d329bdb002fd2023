# With very few descriptors a gateway was `SERVING`, but decided nothing

**Found by** a tester of clients, which is a model. With limits of 13, 15 and 17 descriptors, 0 of 10 certificates were accepted while the health check said `SERVING`. With 19 to 32, all were accepted.

**Cause.** Health checks and votes [close each other's idle connections](gateway-at-descriptor-limit.md). At those limits the status calls still got through, but a vote never had a majority of links.

**Fix.** The gateway exits 2 at its start if the limit is below 32, and names it. A limit that is lowered later is not checked.

**Test.** `TestGatewayRejectsALowDescriptorLimit`.
