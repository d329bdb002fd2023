# A gateway was SERVING while it held every call with ROLLBACK_DETECTED

**Found by** a tester, a model, as a lead from reading. The test showed it on real processes.

**Cause.** Health counted the owners' own readiness, and rolled-back owners do not know.

**Fix.** An owner of a group with an alarm counts only if its status has a later restore. Health thus returns without a certificate, which a gateway that is out of service would never get.

**Cost.** A supervisor that restarts unready gateways would erase the alarm. The manual lists the probe only for readiness.

**Test.** `TestGatewayIsNotServingFromARollbackUntilTheRestore`.
