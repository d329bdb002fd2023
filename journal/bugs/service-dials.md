# Reads for a hung group exhausted a gateway's descriptors

**Found by** a tester, a model. With 1,024 descriptors, 150 reads a second delayed `Verify` for healthy groups by 9.8 s.

**Cause.** A dial outlives its call by up to 10 s, and each call began another. [gateway-status-dials.md](gateway-status-dials.md) had fixed that for one method only.

**Fix.** The client's HTTP transport has at most two connections or dials per verifier.

**Tests.** `TestCallsToAHungVerifierShareTheirDials`, `clients/gateway_reads_accumulate_dials.py`.
