# A verifier counted votes from a retired CA

**Found** by a tester (a model) with `forwarder_trusts_retired_ca`. A node accepted on the votes of a group whose CA its `ca.pem` no longer had.

**Cause.** A change of `ca.pem` closed peer links and inbound connections, but not the forwarder's, whose vote checker also kept the old CAs.

**Fix.** The same sweep closes those connections and replaces the checker.

**Cost.** None measured.

**Test.** `TestForwarderCountsNoVoteOfARetiredCA`.
