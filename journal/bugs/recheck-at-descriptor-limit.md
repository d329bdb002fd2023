# At its descriptor limit, a client never got a verdict for a re-check

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/recheck_at_descriptor_limit.py`.

**Effect.** Asking again about a remembered acceptance failed with "too many open files" through every retry, if that group's links had been evicted.

**Cause.** A re-check on new links starts with an audit, and only the voting phase freed descriptors.

**Fix.** That audit frees them too, and starts again once the sockets are closed. It costs nothing elsewhere.

**Test.** `TestRecheckAuditTakesTheDescriptorsOfAnotherGroup`.
