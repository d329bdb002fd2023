# Each page of the registry log waited for a paused node

**Found by** a tester (a model) that reviewed the fixes of retention.

**How it showed.** With 109,500 epochs and node-0 paused, `evidence exposure --all` took 21.7 s instead of 1.8 s.

**Cause.** A command asked node-0 first for every page, and the next owner a second later.

**Fix.** It first asks the owner that returned the previous page.

**Cost.** None.

**Tests.** `TestLogPagesStartAtTheLastResponsiveOwner`. The large case was not run again.
