# A gateway without a majority was SERVING

**Found** by a tester, a model. With three of five nodes down, every call was held, and the health check passed. `Watch` also failed for an unknown service, and ended with OK at a shutdown.

**Cause.** One ready verifier sufficed, and a verifier stays ready when its peers stop. `Watch` reused `Check`.

**Fix.** The gateway needs a ready majority of some group. Requiring every group would let one failed group take all gateways out of service. `Watch` reports `SERVICE_UNKNOWN`, and ends with `unavailable`.

**Cost.** Five status calls per check.

**Test.** `TestGatewayIsServingWhileAnyGroupHasAMajority`, `TestHealthWatchNamesAnUnknownServiceAndFailsAtShutdown`.
