# A gateway's address must be closed to other local users

**Problem.** Callers do not authenticate the gateway. Any local user could call its loopback port, or bind the port while the gateway was down and answer `accept`.
Reading `listen.go` showed the same for a socket in a directory such as `/tmp`: the gateway removes its socket when it stops, and then anyone can create it.
The socket's mode of 0600 does not help there. The manual warned of both, and nothing enforced it.

| Option | Result |
|---|---|
| Check the caller's user ID on a port | Stops callers, but not the process that answers in the gateway's place. |
| A token or TLS | Callers would have to verify it, and plain connections are the gateway's purpose. |
| Refuse such an address without `--trust-local-users` | Chosen |

The check of a path follows OpenSSH's `StrictModes`: every directory and link on the way belongs to root or the gateway's user, and nobody else can write to it.
Two exceptions keep ordinary set-ups working. A sticky ancestor protects the existing directory below it. A user's private group may write, because umask 002 is the default where such groups exist.

**Limit.** The check runs in the gateway. If a directory below `/tmp` is removed and another user creates it again, the gateway refuses to start, but its callers still reach that user.

**Tests.** `TestPortNeedsTrustInLocalUsers`, `TestSocketThatOtherUsersCanReplaceNeedsTrustInLocalUsers`.
