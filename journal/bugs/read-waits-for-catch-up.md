# A first read waited for the catch-up after a partition

**Found by** a tester, a model. It was a regression of d9eef6d. With a backlog of 160,000 keys and one or two owners down, `GetRecord` failed for 7 to 20 s while `Verify` accepted.

**Cause.** A read needs a majority that has saved the mark's stamp, and an owner without the mark waited for anti-entropy, which follows the peers' logs in order.

**Fix.** That owner reads the one key at its peers, and joins the replies as it joins a copied record, disputes included. The reader's next resend then finds the mark.
It uses `Read` and not `Repair`, because only serving owners answer a `Read`. No message changed.

**Cost.** Such a read takes one resend interval, 400 ms, longer than others.

**Tests.** `TestReadDoesNotWaitForAntiEntropy`, `evidence/reads_after_partition.py`. `TestReadCountsNoOwnerThatLacksTheMark` now drops these replies too, so that its owners still lack the mark.
