# What the fourth release reached, missed and did not try

[Performance](../../docs/performance.md) has the figures, and [known issues](../../docs/known-issues.md) the open bugs.

## Reached

- Groups of six, one anchor and one sync per commit. No known bug loses data or gives a wrong answer within the fault model.
- Half of the third release's CPU at 333 and 3,000 certificates a second, and a p99 under 50 ms at 40,000 a second on 60 verifiers.
- A group's restart with 10,000 clients in 3 s. A p99 under 60 ms with a site lost, and under 100 ms at its return, on one machine.
- A store whose start, memory, retention and reads do not grow with its size, and votes before a refill ends.
- Backups, rehearsals, growth to six owners, and revocations that stay.
- The upgrade steps work as written from all three earlier releases.
- The largest types have about 60 methods, and the manual went from 49,000 words to about 26,500.

## Missed

- **300,000 a second on 600 verifiers.** [The run collapsed](many-machines.md#the-whole-run-missed-the-target) on the clients' machines. Its two client bugs are fixed, but it was not repeated.
- The p99 of 60 ms with a site lost, on separate machines: 75 to 121 ms in the quietest slice.
- The speed goals that the performance page lists: p99 and CPU against their limits, saturation against etcd, overload, refills and bytes per decision.
- Shorter `admin` and `registrylog` packages: 10,997 lines against 7,943, and 4,501 against 3,877.
- The simulator [runs the real commands](simulated-commands.md) only in some of its schedules, and never activates the client's path window.

## Not tried

- The target in one site, and any run on dedicated machines or a real network.
- A real store of 90 days. Its figures are extrapolated from 50 million decisions.
- A committed chain of address books, which would not have removed their merging.
- A build with Go 1.27.
