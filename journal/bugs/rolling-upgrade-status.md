# The rolling-upgrade script exited 0 after a failure

**Found by** an earlier tester, a model (section F of the known cases).

**Symptom.** Automation took a half-upgraded mesh for a finished one.

**Cause.** `break` ends a loop with status 0, and the pipeline dropped the first command's status.

**Fix.** The script runs in a subshell with `pipefail`, and exits at the first failure.

**Cost.** It needs Bash.

**Tests.** `TestRollingUpgradeScriptFailsIfAnyStepDoes`.
