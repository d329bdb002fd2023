# Re-checks of many epochs could each cause a write

**Found by** a tester (a model) that reviewed the fixes of retention.

**How it showed.** By reading: a client without signer keys could spread its re-checks over many open, superseded epochs.

**Cause.** The limit was one write per epoch and second, with none per node.

**Fix.** Beyond 64 epochs in a second, a node rounds the time up to the next hour, and writes it once per epoch.

**Cost.** Such an epoch is kept for up to an hour longer.

**Tests.** `TestRecheckWritesAreLimitedPerNode`.
