# Close left calls open, and holds lacked their advice

**Found by** the testers "clients", "history" and "connectors", which are models (PROMISE-4).

**Symptom.** A stream of `Client.Service` outlived `Close`, and new calls succeeded. Without any verifier, `verify --json` printed `retryAfterMs: 0`, and the Go example no action.

**Cause.** `Close` closed only idle HTTP connections. The command built its hold without `NewHold`, and the example treated every error as fatal.

**Fix.** Each socket ends with its client. The command and the example use `NewHold`.

**Cost.** None.

**Tests.** `TestCloseEndsTheCallsOfService`; the reproductions `command_hold_without_retry_delay` and `go_example_prints_no_action`.
