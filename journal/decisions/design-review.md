# Design and library review

This is a model-written review: a language model that did not write the code read it, and no human has checked the result. It does not
replace a security audit. It covered the production Go code of the verifier, client and tools, and `bench/` except the interfaces benchmark.
It did not cover the curve arithmetic and its generator, the simulator, or most tests. The machine was busy, so nothing here is a timing.

It found no path to a wrong verdict or to the loss of an acknowledged record. The design holds up: the protocols do no I/O, each format has
one `Code` method for both directions, verdicts are values, and no handwritten Go file exceeds 300 lines.

## The P2 check was right but less strict

`chaos.md` says why the first outage computation was replaced. The second was sound, but it missed violations of two kinds that the first caught:

- When an outage's original causes healed, the next one began only then, even if a later failure had already been blocking the verifier.
- A verifier that first cannot send and then cannot receive has no failure that lasts throughout, and still no round trip.

The third follows a request through the fault log, waiting at each failed link or process, and finds the earliest possible acceptance. A
one-off test compared all three with a brute-force flood of messages, on 1,000 random schedules of pauses and partitions of five nodes. It
tried an acceptance for every verifier and every pair of start and end states. The first computation was re-implemented for it.

| Computation | Acceptances reported | False alarms | Missed, of the first one's true reports |
|---|---|---|---|
| No single state has a majority | 169,413 | 8,758 | |
| The original causes still suffice | 167,241 | 0 | 25,192 (16%) |
| Earliest round trip, omitting paused verifiers (my first attempt) | 218,798 | 0 | 2,255 of either's |
| Earliest round trip | 236,983 | 0 | 0 of either's |

With the last, chaos seeds 1 to 5, 10, 15 and 50 pass, and a server that decides on two replies of five gets 175 P2 violations at seed 10.
The other 42 seeds were not repeated. The unit tests now expect these longer outages. Nobody else has reviewed the third computation.

## The admission test of commit bfb3830

Expecting 127 instead of 128 open requests on a sprayed key is right and as strict: it is still an equality, and the new rule withholds the last
permit from a client that already repeats the key. But the test no longer reached the bound, and never tried the other client that its message
mentions. It now checks both. Eight identities that arrive one after another can still take all 128 permits until their requests finish.

## Fixed

All came from reading. Only the client's fixes have new tests.

| Area | Finding |
|---|---|
| `fsync(2)` | `keygen`, `identity issue` and `renew` synced files but not their directory, and `init` not the mesh directory's parent. A power loss could remove a private key whose public key was already registered. |
| `errors.Join` | It evaluates every argument, so `init` renamed, and `topology` wrote its address book, after a failed sync. |
| `runtime.GOMAXPROCS` | Each start-up retry on a full disk divided the thread count again: 32, 8, then 1 with five nodes on a host. It also leaked a context. |
| `time.Timer` | The event loop did not re-arm a fired timer whose deadline was unchanged, so a tick could wait for the next event. |
| Event loop | A node that found its disk superseded when reopening it retried forever instead of exiting with status 78. |
| `net/http` | `Server.Close` writes a TLS alert from another goroutine, which raced with a socket's switch to framing. The metrics server had no write timeout. |
| `wait4(2)` | Pausing a node in `chaos` could reap a crashed one and lose its exit status. It now uses `waitid` with `WNOWAIT`. |
| Client | Other modules could not tell a permanent error from an unknown outcome; `client.ErrRejected` is new. `Connect` ignored its context behind another refresh. A refresh outlived `Close` (no test). `config.json` could not have a byte order mark. |
| `load` | Its help did not say that anyone can derive its signers' keys. |
| Duplicates | The mesh check of evidence and a parallel loop (three copies each); member statuses, directory copying and status 78 (two each). The clone detector's first 40 pairs were generated code, imports, similar shapes and the standalone example. |
| Dead code | `deadcode -test` reported nothing. One method served only tests, and two fallback files for other systems could never build. |
| Vocabulary | Debt, poison and a few metaphors in comments. |

The race detector reported nothing in two chaos runs (10 nodes, 10 s) and two load runs with a spray, one each before and after the fixes.

Checked and correct: the order of file sync, rename and directory sync in storage, and its rewrite after a failed sync; `flock`; `RawConn` callbacks,
`EINTR` and the three uses of `unsafe`; ownership in every `sync.Pool`; ALPN dispatch and its deadlines; `VerifyConnection`; certificate renewal;
Connect's concurrent send and receive; `Pdeathsig` on a locked thread; CPU feature checks against the generated instructions.

## Left

- Clients and forwarding verifiers accept any node certificate from the CA, even a revoked one. Revoking a node cuts its peer links, but does
  not protect a client from someone who holds its key and its address. Expiry is checked only at the handshake.
- An interrupted `topology add` leaves node directories that must be deleted before it can run again.
- The binary builds only for Linux. The client also builds for macOS, but not for Windows, which `renameio` does not support.
- `flock(2)` on NFS needs a descriptor that is open for writing, so a data directory must be on a local file system.
- `mixBits` exists twice, on purpose: each copy fixes a different stored format.
- `restore` selects groups by a prefix of a status message, where a field would be safer.
- Many `if` statements have an unrelated side effect in their initializer, which is easy to overlook.

## Commits cb302d7 to 95b6200

A later model review read the latency and overload work, except the assembly generator and its arithmetic. It found no path to a wrong
verdict, to a lost record, or to a routed call that hangs or finishes twice. Each of the first four findings has a unit test.

| Area | Fixed |
|---|---|
| Connection limit | Framed connections never counted, although the docs said so: `net/http` reports no idle state after an ALPN handover. |
| Resends | The reply to a resent merge made its owner appear slow, which postponed the resend of other lost merges by 400 ms. |
| Routing | At `MaxConnections`, a background dial could close the idle connection that the call was about to use. |
| Index | A window of over 384 chunks allocated a 32 MiB table in advance, which only a window of over 512 needs. Eviction starts at 448. |
| Simulator | Its store never matched a superseded version, as the real one does. |
| Docs | The default stripe count, the index's memory, and comments on Paxos and on what may run off the loop. |

No fault test became less strict. The simulator's new wait for a failing read only delays the point at which a mesh counts as settled.
With the fixes, 3,000 schedules pass and all 30 mutants are detected. The race detector reported nothing in the reviewed packages' tests
(before the fixes) or in a load run on 10 nodes with a spray and an audit (after them). `go vet` passes for linux/arm64.

Checked and correct: Paxos without phase 1 and relayed confirmations under rollback; the vector of a shared merge reply; the change check after
an off-loop read; the order of the atomic loads in the lock-free lookup; short reads and errors of `preadv2`; prefetching through nil; the
SipHash key; CPU feature tests against the instructions of both assembly files.

Left:

- A forwarder's window is shared by all clients. Holds that one client causes at an owner also delay what that node forwards for others.
- If an owner has answered no newer merge, the reply to a resend still postpones the next resend by 400 ms.
- A canceled call stays in a backlog until it reaches either end, so it keeps its memory for up to the longest deadline there.
- `DefaultStripeCount` is applied when the log is replayed, so changing it after a release would move existing keys.
- The framed `Response` gained a field without a new ALPN name, so a client built before that cannot talk to a later verifier.

## Commits 64dd25e to 1161316

A model review read the direct commit path, the routing timers, the pooled buffers, the API listener and the copier.

| Area | Fixed | Evidence |
|---|---|---|
| Durability | A direct write could extend a segment. Before Linux 6.7 (commit 91562895f803, later backported), ext4 could complete it before the size was durable. An extending batch now uses the page cache and `fdatasync`. | Not reproduced: this kernel is newer. The test file system now enforces `OpenDirect`'s contract, and the old writer fails it. |
| io_uring | `ECANCELED` failed the store like a disk fault. The write is now repeated with `pwrite`. | Reproduced with a submitting thread that exits. |
| io_uring | `os.NewFile` ignores a failed poller registration. The first write would then be abandoned in flight, and its lock released. | Reading only. |
| Deadline | A queued request has no timeout. After 1 s of waiting for an HTTP slot, it could wait 1.6 s more behind a newer batch without a majority. It now starts 400 ms before its deadline, within one tick. | A unit test that the old code fails. |
| Chaos | An injected sync failure dropped a direct batch, so recovery no longer met that unacknowledged batch. | Reading only. |

The durability fix has no cost above the noise of a busy machine. For 8,000 commits of one 700-byte record on ext4 with one thread, three
alternating runs took 314, 187 and 177 µs of CPU per commit before it, and 200, 172 and 184 µs after it.

The race detector reported nothing in the reviewed packages before the fixes, or in `uring` and `coordinator` after them. With the fixes,
`qcmesh chaos --nodes 5 --duration 20s --seed 7` on ext4 checked 26,985 requests without a violation.

Read without a finding: the io_uring structures and wake-ups; the lock that outlives a killed writer; the fallbacks; the systemd unit, which has
no `SystemCallFilter`; deadlines, backlogs and hedges of a connection; buffer ownership; the listener's shutdown, timeouts and HTTP/2 setup.

Left:

- The failing-disk test in `test/verdicts` is as strict as before, but uses only buffered writes. No test gets a real `ENOSPC` from a direct write.
- A connection notices that its site is down only at its next check, so one hedge may wait the full delay instead of an eighth.
- `net/http` no longer recovers a panic on a framed connection, so one would end the process.
- `dialBudget` and `quota` stay separate. They share three lines of arithmetic, and only one has a reserve and a refund.
