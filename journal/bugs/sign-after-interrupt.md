# After Ctrl-C, `sign` signed a truncated release

**Found by** the tester "t-clients", a model.

**Symptom.** With `--payload <(EXPORT)`, SIGINT ended the exporter, and `sign` exited 0 with a signature of "pay 100" for "pay 100000 EUR".

**Cause.** `main` catches the signal for every command, and `sign` took the end of the pipe for the end of the release.

**Fix.** `sign` gives SIGINT and SIGTERM the kernel's default action. The first attempt was only `signal.Reset`, and the test still failed repeatedly in 200 runs: Go then ends the process from a handler, and another thread can sign before that runs. As a container's first process, `sign` keeps Go's handler, because the kernel would discard the signal. There it signed a truncated payload in 3 of 1,500 runs. It now takes any pending signal itself after the payload's end, and then makes a system call on every thread, which a thread inside the handler never completes. A tester, a model, found that this call fails in a build with cgo, so that `sign` always failed there. Such a build now has only the first step; the release archive and the image have no cgo.

A later tester, a model, found the same race with SIGHUP and SIGQUIT, in 2 of 600 runs each. SIGHUP now has the default action too, unless `nohup` ignores it (`connectors/sign_after_hangup.py`, `TestSignLeavesFatalSignalsToTheKernel`).
For SIGQUIT that failed in 41 of 2,000 runs, because other threads run until the core dump starts. It keeps Go's handler, and `sign` always waits for handlers (`connectors/sign_after_quit.py`).
A build with cgo could not wait for them, and signed in 15 of 4,500 runs under load. All of this was later [replaced by `--payload-size`](decisions/payload-size.md), with its tests.

**Cost.** An interrupted `sign` ends by the signal, and can leave a hidden temporary file. A pipe does not tell its reader that its writer failed, so an exporter that dies alone still needs the caller's own check.

**Tests.** `TestInterruptedSignSignsNoTruncatedPayload`, and `connectors/sign_as_process_one.py` with 5,000 runs, and `connectors/sign_with_cgo_as_process_one.py`.
