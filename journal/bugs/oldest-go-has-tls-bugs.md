# Built with the oldest Go that `go.mod` allowed, one client hung a verifier

**Found by** a tester (a model), who built with Go 1.26.0 instead of the installed 1.26.8. Two TLS KeyUpdate messages in one record stopped a verifier's event loop, and connections that sent nothing blocked a gateway.

**Cause.** Both are bugs of the standard library that later patch releases fix. `go.mod` said `go 1.26.0`, a version on which no test had run.

**Fix.** Both modules require 1.26.8, the version that CI uses. A `toolchain` line would not do: `GOTOOLCHAIN=local` ignores it, and so does a module that imports the client.

**Cost.** With an earlier patch release, the go command downloads a toolchain, or fails with a message that names the version. That includes programs that import the client.

**Tests.** `assumptions/oldest_go_key_updates_stop_verifier.py` and `assumptions/oldest_go_unused_connections_block_gateway.py` build with the version in `go.mod`. Both failed with 1.26.0.
