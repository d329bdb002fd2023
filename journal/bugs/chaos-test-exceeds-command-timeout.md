# The chaos test was killed while it made progress

`TestShortRunKeepsEveryPromise` failed in three CI runs with "signal: killed", always under the race detector on a machine with a load average of 150 to 320. The first was on the third release's design.
With less load a run took 36 to 62 s. In the last failure, the logs show that the run was about 10 s into its final re-check when the harness's 90 s timeout for one command killed it.

That timeout only ends tests that hang, and was shorter than two of the run's own 60 s progress bounds. So it also hid which step was stuck.

Running the package apart from the others was not enough beside unrelated load. The test now gives the command four such timeouts. The progress rule, the workload and the seeds are unchanged.
