# A silent peer link was never replaced (HANG-12)

**Found by** the tester `reports`, a model, with `reports/silent_peer_links_are_never_redialed.py`.

**Symptom.** Proxies stopped forwarding on their open connections. Every coordinated request was held, while all nodes were ready.

**Cause.** Peer links relied on TCP's timeouts, which a proxy satisfies.

**Fix.** A node pings a dialed link that is in use and has been silent for 5 s, and closes it after 5 s more (`node/eventloop/ping.go`).
That timeout doubles with each recent closure, so a slow link can still carry a large message.

**Cost.** At most two empty frames per link in 5 s.

**Tests.** `TestSilentLinkTimesOutWithBackoff`.
