# The README's test command failed, and CI did not run it

**Found by** a tester (a model), who ran `go test ./...` as a new user would. On 32 cores it failed in one of two runs, and again in a rerun, in `TestShardsRollOverOnAgedMesh` and `TestBurstGetsVerdictsAndCausesNoHoldForAnotherCaller`.

**Cause.** Those tests load the machine and judge the product's timeouts. The go command ran them beside the simulator and dozens of meshes, at a load average over 100. CI ran their packages alone, with a list of its own.

| Option | Result |
|---|---|
| Longer timeouts | It weakens the tests. |
| `go test -p 1` | Every package waits for every other, and the plain command still fails. |
| A script with CI's list | The plain command still fails. |
| **A lock in `TestMain`** | Chosen. Package `testlock` gives each package a class, and only packages of one class run together. |

The lock files are in the go command's work directory, so two commands do not block each other. CI now calls the README's command.

**Cost.** The command takes as long as CI's stage did. The go command counts the wait against a package's time limit, so the README passes `-timeout 30m`.

**Tests.** `TestOnlyPackagesOfOneSharingClassRunTogether`, and the command itself.
