# A gateway's GetTopology stayed with a verifier that was cut off

**Found by** a tester, a model, as a lead from reading. The test showed it.

**Cause.** Reads prefer the verifier that answered last. The other reads need a majority and so fail there, but `GetTopology` is answered from local state.

**Fix.** It compares three verifiers, unless it has done so in the last second, and asks the one with the newest address book and the most epochs.

**Cost.** Up to three more small reads a second, and 250 ms for each hung verifier among them.

**Test.** `TestGetTopologyLeavesAVerifierThatIsCutOff`.
