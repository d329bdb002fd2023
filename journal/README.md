# Journal

Each entry says what the problem was, what was tried and what failed, as of its commit. A later entry may replace its design; the [manual](../README.md#documentation) describes the present one.
`decisions/` has designs and measurements, and `bugs/` has one file per bug.

## Anchors, rollbacks and recovery

Decisions:

- [The anchorDirectory setting, and who signs the statement](decisions/anchor-setting-and-resume.md)
- [Clients no longer audit the mesh, and earlier clients are refused](decisions/delete-client-audits.md)
- [Signals of stock hypervisors](decisions/hypervisor-signals.md)
- [The commit journal is the anchor](decisions/journal-is-the-anchor.md)
- [The time and client of a mark](decisions/mark-audit-fields.md)
- [Recovery, copying and witnesses](decisions/recovery.md)
- [Voting before the copy ends](decisions/early-votes.md)
- [Splitting `registrylog.Log`](decisions/registrylog-split.md)
- [Refilling from one peer's log](decisions/refill.md)
- [Detecting wrong disks and rollbacks](decisions/rollback-detection.md)
- [Stray copies and backups that a restore abandoned](decisions/stray-copies.md)
- [Rollbacks that the mesh does not notice](decisions/undetectable-rollbacks.md)
- [Early votes ignore forged rounds](decisions/authentic-round-bounds.md)
- [Splitting `recovery.Recovery`](decisions/recovery-split.md)
- [Detailed rules of recovery and storage](decisions/rules-of-recovery.md)
- [The registry log binds each group to one first start](decisions/first-start-ids.md)

Bugs:

- [A running gateway reported two digests as accepted](bugs/running-gateway-accepts-again.md)
- [A falsely declared group ignored its added witnesses](bugs/declared-group-ignores-added-witnesses.md)
- [A rolling restart of the witnesses erased their reports](bugs/restarted-witnesses-forget.md)
- [A reverted machine in a group of five gave a second digest](bugs/paused-owner-of-five-counted-itself.md)
- [The product made the operator's statements](bugs/product-makes-the-operators-statements.md)
- [An owner that stayed active confirmed a client's lost votes](bugs/active-owner-confirms-lost-votes.md)
- [A replacement that had used anchorPath was checked again](bugs/active-replacement-checks-anchor-path-again.md)
- [A false `resume` gave a second digest while the group's witnesses ran](bugs/added-witnesses-are-not-heard.md)
- [The anchorPath check took the disk for the machine](bugs/anchor-path-check-reads-the-disk.md)
- [A wrong anchorPath overwrote another file](bugs/anchor-path.md)
- [One read error erased the anchor](bugs/anchor-read-error.md)
- [A client's audit forgot a rollback after eight cold starts](bugs/audit-forgets-cold-starts.md)
- [The audit missed a rollback across an upgrade](bugs/audit-misses-unrecorded-start.md)
- [A booted backup's marker overrode an intact anchor](bugs/booted-marker-overrides-anchor.md)
- [A cached placement caused a lasting false alarm](bugs/cached-placement-causes-false-alarm.md)
- [A cold start needs every node (open)](bugs/cold-start-needs-every-node.md)
- [Commands without an admin directory trusted a revoked node](bugs/commands-trust-revoked-node.md)
- [A read during a restart made a minority's mark permanent](bugs/copy-in-recovery-keeps-mark.md)
- [An empty anchor discarded its marker](bugs/empty-anchor-discards-marker.md)
- [Exposure called a list complete after a rollback](bugs/exposure-after-rollback.md)
- [Eight cold starts raised a false rollback alarm](bugs/false-alarm-after-eight-cold-starts.md)
- [Rolling restarts hid a rollback from late reports](bugs/forgotten-incarnations.md)
- [A salvage was forgotten with the journal](bugs/forgotten-salvage.md)
- [A forwarding verifier raises a false rollback alarm (open)](bugs/forwarder-raises-false-alarm.md)
- [The record of a cold start omitted disks](bugs/incomplete-cold-start-record.md)
- [An interrupted recovery made a minority's mark permanent](bugs/interrupted-recovery-keeps-mark.md)
- [Interrupted starts hid a small rollback from the anchor](bugs/interrupted-start-hides-rollback.md)
- [A lagging marker hid a short rollback](bugs/lagging-marker-hides-rollback.md)
- [The last owner of a resumed group did not notice its snapshot](bugs/last-resumed-owner-keeps-its-boot.md)
- [Reports that arrived after a start were ignored](bugs/late-reports.md)
- [A former replacement waited after it lost its anchor](bugs/lost-anchor-blocks-former-replacement.md)
- [A rollback of whole machines loses evidence (narrowed)](bugs/machine-rollback-loses-evidence.md)
- [A deleted or lagging marker was not repaired](bugs/marker-is-not-repaired.md)
- [A marker that could not be renamed forced a restore](bugs/marker-outlives-its-stop.md)
- [A group started as a new mesh on three newly installed witnesses](bugs/new-witnesses-start-empty-group.md)
- [A rolled-back registry group confirmed another group's first start](bugs/rolled-back-registry-confirms-first-start.md)
- [Groups with some new disks named no command, and could wait for each other](bugs/first-start-hides-the-command.md)
- [A reinstalled group started as new, and stayed trusted](bugs/reinstalled-group-stays-trusted.md)
- [Reinstalled groups had two ways to the reserved first-start ID](bugs/reinstalled-group-gets-reserved-id.md)
- [A full disk made a group wait for `resume`](bugs/reopened-store-waits-for-resume.md)
- [An overtaken report marked a disk only when its group needed it](bugs/overtaken-report-marks-late.md)
- [A recovery waited forever for a part of a log that a revert had erased](bugs/scan-beyond-a-reverted-log.md)
- [Witnesses missed the rollback of a group that voted early](bugs/early-voters-sent-no-reports.md)
- [Old votes cause a false rollback alarm (open)](bugs/old-votes-cause-false-alarm.md)
- [Outdated replies set a usable disk aside](bugs/outdated-replies-set-disk-aside.md)
- [An anchor that was overwritten in place stayed old](bugs/overwritten-anchor.md)
- [A client's own re-check displaced its latest acceptance](bugs/own-recheck-displaces-sample.md)
- [A partial cold start skipped the client's audit](bugs/partial-cold-start-skips-audit.md)
- [A clock step paused an identity for an hour](bugs/pause-after-clock-step.md)
- [A gateway's reads ignored the placement alarm](bugs/reads-ignore-placement-alarm.md)
- [A gateway's reads ignored an alarm for a lost quarantine](bugs/reads-ignore-quarantine-alarm.md)
- [A ready minority turned off the anchorPath check](bugs/ready-peer-skips-anchor-path-check.md)
- [An existing recovery key was enrolled without a sync](bugs/recovery-key-sync.md)
- [A refill lost the saved statements without a record](bugs/refill-loses-unrecorded-statements.md)
- [A refill lets a lagging owner's old statements displace newer ones](bugs/refill-prefers-old-statements.md)
- [An old disk restored trust in the key that a rejected rotation had replaced](bugs/rejected-rotation-forgotten-with-old-data.md)
- [A renewed placement took a rolled-back checkpoint](bugs/renewed-placement-hides-rollback.md)
- [A replacement after a power loss warns of a lost majority (open)](bugs/replacement-after-power-loss-needs-yes.md)
- [A replacement lost its anchorPath](bugs/replacement-anchor-path.md)
- [A replacement got a lower generation than the key that it replaced](bugs/replacement-below-forgotten-generation.md)
- [The replacement of all nodes drops anchorPath (partly open)](bugs/replacement-of-all-nodes-drops-anchor-path.md)
- [A reply from a copy that was no longer reachable blocked a recovery](bugs/reply-of-unreachable-copy-blocks-recovery.md)
- [A group that restarted after a refill held for minutes](bugs/restart-after-refill.md)
- [Peers skipped what a resumed process had stored](bugs/resumed-cursors.md)
- [A process that was reverted to a memory snapshot kept voting](bugs/resumed-process.md)
- [A copy of admin/ that missed a retirement kept a false rollback alarm](bugs/retirement-revives-rollback-alarm.md)
- [A re-check cleared the rollback alarm](bugs/rollback-alarm-cleared.md)
- [After a rollback, a client accepted at one group what it had seen quarantined at another](bugs/rollback-alarm-ignores-other-groups.md)
- [One client accepted two digests for a key whose epoch a rollback had moved](bugs/rollback-moves-an-epoch.md)
- [With 2,000 clients, a group's restart delays calls for over ten seconds](bugs/slow-recovery-of-many-clients.md)
- [A witness with an empty disk hid a rollback](bugs/stale-witness.md)
- [Status listed an incarnation before it was durable](bugs/status-lists-undurable-incarnation.md)
- [A stray copy changed the real mesh's registry (ROLLBACK-1)](bugs/stray-copy-changes-registry.md)
- [An unreadable anchor prevented the start](bugs/unreadable-anchor.md)
- [A power loss erased the evidence of a rollback](bugs/unsynced-anchor.md)
- [A journal that could not be completed hid a rollback](bugs/unusable-journal-hides-rollback.md)
- [A lagging anchor of an earlier release forced a restore](bugs/upgrade-with-lagging-anchor.md)

## Clients, connections and overload

Decisions:

- [One dialer, and lookups that no caller can end](decisions/dialing.md)
- [Hedging, retries and overload](decisions/hedging-and-overload.md)
- [Ten thousand clients per verifier](decisions/client-connections.md)
- [Session tickets](decisions/session-tickets.md)
- [A group's restart with 10,000 clients](decisions/group-restart.md)
- [One overload policy](decisions/isolation.md)
- [Overload from thousands of clients, and sprays](decisions/overload-control.md)
- [Credits for heavy clients, and forgeries](decisions/credits.md)
- [A flood of HTTP/2 streams delayed the event loop](bugs/flood-of-streams.md)
- [Who owns the Go client's state](decisions/collector-ownership.md)
- [Lost packets while a site is down](decisions/lost-packets.md)
- [A client on a congested path](decisions/congested-paths.md)
- [A gateway or a watch that cannot work says so](decisions/silent-clients.md)
- [Why gRPC and JSON are slower than the Go client](decisions/stock-clients.md)
- [The order of a client's backlog](decisions/backlog-order.md)
- [Detailed rules of voting and flow control](decisions/rules-of-voting.md)
- [A lost site, seen by a client of many groups](decisions/silent-sites.md)
- [Stream windows without a write scheduler](decisions/stream-windows.md)
- [A client of many groups whose own path stalls](decisions/handshake-budget.md)

Bugs:

- [A line of an export hid a second digest](bugs/export-line-hides-a-second-digest.md)
- [A stream ended with OK and no responses](bugs/stream-ends-ok-without-responses.md)
- [A recovery said "no answer from" peers that answered](bugs/answering-peers-called-unreachable.md)
- [A frozen file system blocked the event loop](bugs/blocked-loop.md)
- [Busy streams took a verifier past 512 MiB](bugs/busy-streams-exceed-memory.md)
- [Close left calls open, and holds lacked their advice](bugs/client-close.md)
- [Calls waited although a majority was reachable](bugs/client-unreached-owners.md)
- [A coordinated hold took 2.7 s](bugs/coordinated-hold-bound.md)
- [HTTP calls took a verifier beyond 512 MiB](bugs/http-memory.md)
- [An HTTP/2 burst got errors instead of holds](bugs/http2-burst-in-outage.md)
- [HTTP/2 windows stalled streams and calls](bugs/http2-windows.md)
- [Twelve identities kept all others from a key](bugs/identities-exhaust-a-key.md)
- [Idle connections made every call fail](bugs/idle-connections.md)
- [Idle streams took the whole memory budget](bugs/idle-streams-lock-out-calls.md)
- [A closed port stayed in use](bugs/inherited-listeners.md)
- [One committee name ended a whole stream](bugs/invalid-utf8.md)
- [One lost keep-alive probe closed a connection](bugs/keep-alive-probe.md)
- [Many identities took a verifier past 512 MiB](bugs/memory-of-many-identities.md)
- [One call's failure paused its whole group](bugs/one-call-pauses-its-group.md)
- [A verifier's pause of 4 s ended a Go client's streams](bugs/pause-ends-client-streams.md)
- [Waiting reads were never woken](bugs/read-waiters.md)
- [A first read waited for the catch-up after a partition](bugs/read-waits-for-catch-up.md)
- [Clients locked out peers, probes and the administrator](bugs/reserved-connections.md)
- [Reads for a hung group exhausted a gateway's descriptors](bugs/service-dials.md)
- [A silently reverted coordinator accepted a second digest](bugs/silent-coordinator-reuses-request-ids.md)
- [Lookups and reads kept connections whose packets were dropped](bugs/silent-lookups-and-reads.md)
- [A silent peer link was never replaced (HANG-12)](bugs/silent-peer-links.md)
- [A slow name server kept nodes and clients from connecting](bugs/slow-resolver.md)
- [A read from a stalled device could block the event loop](bugs/stalled-read.md)
- [`status` printed no report beside silent nodes](bugs/status-times-out-beside-silent-nodes.md)
- [Framed input that no account held](bugs/uncharged-bytes.md)
- [A busy owner never refused a forgery](bugs/busy-owner-holds-forgeries.md)
- [A client could ask outdated verifiers again and again](bugs/refresh-draws-the-same-verifiers.md)
- [Lookups took all CPU time of a client that could not reach the mesh](bugs/lookups-without-answers.md)
- [A handshake that completed as it timed out was served without admission](bugs/late-handshake-served-without-admission.md)

## Commands and the rest

Decisions:

- [A web console](decisions/console.md)
- [Growth from five owners to six](decisions/growth-to-six-owners.md)
- [A backup missed an address book, and its follower gained descriptors](bugs/backup-misses-a-reused-book-version.md)
- [Backups, rehearsals and successor epochs](decisions/backups-and-rehearsals.md)
- [Explaining a certificate, and diagnosing an outage](decisions/explain-and-outage-diagnosis.md)
- [Root, fresh volumes, HAProxy and `load` on a mesh in use](decisions/ordinary-mistakes.md)
- [Peers are admitted by an allow list](decisions/allow-list.md)
- [Package layout](decisions/layout.md)
- [The split of `admin`, and why there is no committed chain](decisions/admin-packages.md)
- [Operations commands](decisions/operations-commands.md)
- [A piped payload needs its size](decisions/payload-size.md)
- [Porting the reproductions to anchor directories](decisions/ported-reproductions.md)
- [Review of the key changes and the signing history](decisions/review-of-key-changes.md)
- [A recovery counts trusted owners](decisions/trusted-owners.md)
- [Work that is not released](decisions/unreleased-work.md)
- [Two guides, and one design page per state machine](decisions/manual-structure.md)
- [Splitting the four largest remaining types](decisions/state-splits.md)

Bugs:

- [A removed member still counted in open epochs](bugs/removed-member-counts-in-open-epochs.md)
- [The tutorial reported a canceled payment as paid](bugs/canceled-payment-is-reported-as-paid.md)
- [Every container image had a `+dirty` version](bugs/dirty-image-version.md)
- [A second restore reported a second registration that never happened](bugs/false-second-registration.md)
- [Alerts stayed silent](bugs/missing-alerts.md)
- [A replacement undid a concurrent retirement](bugs/overlapping-admin-commands.md)
- [Re-checks of many epochs could each cause a write](bugs/recheck-write-limit.md)
- [The rolling-upgrade script exited 0 after a failure](bugs/rolling-upgrade-status.md)
- [`--safe-to-stop` counted peers that were cut off](bugs/safe-to-stop-isolated-peers.md)
- [A scan counted the nodes of another group](bugs/scan-of-the-wrong-node.md)
- [Mistakes in config.json passed unnoticed](bugs/strict-configuration.md)
- [Commands waited for a lock without a limit](bugs/unbounded-lock-wait.md)
- [`explain` printed two commands that fail](bugs/explain-prints-failing-commands.md)

## Evidence, marks and statements

Decisions:

- [From conflict to stored](decisions/evidence-latency.md)
- [The evidence stream and its tokens](decisions/evidence-stream.md)
- [Verifying proofs off the event loop](decisions/proof-verification.md)
- [Any two stored statements meet](decisions/statement-anti-entropy.md)
- [One list for the statements without a record](decisions/statement-list.md)
- [Proofs that are not in the registry log](decisions/unlogged-proofs.md)
- [Who checks the unverified records of a listing](decisions/unverified-listings.md)

Bugs:

- [An accepted release was in no period of `acceptances`](bugs/acceptance-in-no-period.md)
- [An auditor was denied WatchEvidence](bugs/auditor-watch.md)
- [A conflict on a pruned key left no evidence if the key changed its group](bugs/conflict-on-moved-key.md)
- [Conflicts without a record left no evidence](bugs/conflicts-without-a-record.md)
- [A lagging coordinator listed its own lone mark](bugs/coordinator-lists-own-minority-mark.md)
- [A reader of evidence skipped a proof (ANSWER-3)](bugs/evidence-reader-skips-proof.md)
- [`explain` disagreed with the mesh](bugs/explain-disagrees-with-mesh.md)
- [Exposure after a late parent](bugs/exposure-after-late-parent.md)
- [The exposure list changed between runs](bugs/exposure-changed-between-runs.md)
- [An exposure was complete although a restore may lack epochs](bugs/exposure-ignores-erased-epochs.md)
- [Forged statements caused a refusal](bugs/forged-merge-refusal.md)
- [A minority's mark stayed listed although no disk was lost](bugs/intact-disks-keep-minority-mark.md)
- [A lagging coordinator dropped a conflict on a sealed key](bugs/lagging-coordinator-drops-sealed-conflict.md)
- [A cut-off group ignores the conflict of newly registered signers outside an epoch](bugs/lagging-group-drops-outsider-conflict.md)
- [A further seal or parent during a restart made a minority's mark permanent](bugs/later-entry-keeps-mark.md)
- [A lone mark is listed while two other owners are unreachable (a limit)](bugs/lone-mark-during-partition.md)
- [Lost disks make a lagging owner's mark permanent (a limit)](bugs/lost-disk-keeps-minority-mark.md)
- [A lagging owner's mark was listed permanently](bugs/marks-without-a-quorum.md)
- [The conflict of a signer outside the key's epoch delayed no vote](bugs/outsider-conflict-delays-no-vote.md)
- [A group that is cut off from a pending proof counts its signer (impossible)](bugs/pending-proof-signer-counts.md)
- [Pending proofs blocked a recovery](bugs/proof-pages.md)
- [A read returned a stamp that only one owner had saved](bugs/read-stamp-saved-by-one-owner.md)
- [Reads did not warn of lost proofs](bugs/reads-miss-lost-proofs.md)
- [Reads did not copy older proofs to the journal](bugs/reads-skip-older-proofs.md)
- [After a rolling reinstall, `acceptances` omitted pruned releases and exited 0](bugs/reinstalled-owners-hide-pruned-acceptances.md)
- [A repair left two owners with different records](bugs/repair-loses-void-mark.md)
- [Smaller faults in the reports for risk staff](bugs/reports-for-risk-staff.md)
- [One restart made a minority's mark permanent](bugs/restart-keeps-minority-mark.md)
- [A salvaged record could name an honest client as a forger](bugs/salvaged-record-names-honest-client.md)
- [A key was accepted after a refusal as sealed](bugs/sealed-then-accepted.md)
- [A second proof turned an answer into `NO_MAJORITY`](bugs/second-proof-extends-evidence-wait.md)
- [`seen-log.json` stopped an auditor's exposure without saying how to continue](bugs/seen-log-stops-exposure.md)
- [A store that was set aside lost its proofs (RESTORE-4)](bugs/set-aside-drops-proofs.md)
- [The copy of saved statements filled a slow link](bugs/statement-copy-fills-slow-link.md)
- [Two slow clocks misdated marks](bugs/tied-clocks-misdate-marks.md)
- [Statements were lost on their way to a key's new group](bugs/transferred-statements-are-lost.md)
- [A proof was reported as stored before its copy existed](bugs/uncopied-proof-is-lost.md)
- [A minority's mark stayed listed if it was copied while a proof was unlogged](bugs/unlogged-proof-keeps-minority-mark.md)
- [Two statements without a record gave no evidence after a partition](bugs/unrecorded-statements-never-meet.md)
- [A lying owner could void a real acceptance](bugs/void-mark-from-lying-owner.md)
- [A watch's proofs could be lost in four ways](bugs/watch-log-and-journal.md)
- [`evidence watch` stopped printing proofs](bugs/watch-outdated-connections.md)
- [The output of `evidence watch --json` was unreadable](bugs/watch-output-as-evidence.md)
- [A watch over HTTP/1.1 ended after 30 s](bugs/watch-over-http1.md)
- [A watch skipped the proofs that were still in a socket](bugs/watch-skips-unread-socket.md)

## Gateway and proxies

Decisions:

- [A ledger that pays once, and the Java example](decisions/pay-once-tutorial.md)
- [A gateway's address must be closed to other local users](decisions/gateway-local-users.md)
- [The gateway](decisions/gateway.md)
- [Metrics and readiness on the client's side](decisions/client-metrics.md)
- [A library for the JSON of Verify](decisions/json-library.md)

Bugs:

- [A gateway at its connection limit delays new callers](bugs/full-gateway.md)
- [A burst at a gateway ended in holds](bugs/gateway-burst.md)
- [An old gateway removed its successor's socket](bugs/gateway-handover.md)
- [A gateway was SERVING while it held every call with ROLLBACK_DETECTED](bugs/gateway-health-after-rollback.md)
- [A gateway without a majority was SERVING](bugs/gateway-health.md)
- [A gateway closed the connections of an HTTP/1.1 burst](bugs/gateway-http1-burst.md)
- [A gateway had no limit on connections](bugs/gateway-limits.md)
- [A running gateway never found a mesh whose nodes had all moved](bugs/gateway-misses-move-of-all-nodes.md)
- [A gateway's reads ignored its rollback alarm](bugs/gateway-reads-after-rollback.md)
- [A gateway read from a revoked node](bugs/gateway-reads.md)
- [A slow group delayed a gateway's calls for other groups](bugs/gateway-slow-group.md)
- [A gateway's status calls accumulated connections to a paused owner](bugs/gateway-status-dials.md)
- [A gateway's GetTopology stayed with a verifier that was cut off](bugs/gateway-topology-from-partition.md)
- [A gateway's verdicts ignored what its reads had learned](bugs/gateway-two-directories.md)
- [HAProxy returned callers to an isolated verifier](bugs/haproxy-prefers-isolated-node.md)
- [HAProxy closed quiet streams](bugs/haproxy-quiet-streams.md)

## Keys, identities and topology

Decisions:

- [Certificates and wrong clocks](decisions/certificate-validity.md)
- [Retiring a group](decisions/group-retirement.md)
- [Replacing the authority key and the CA](decisions/key-rotation.md)
- [Revoking a node](decisions/node-revocation.md)
- [A revoked key stays revoked](decisions/revocation-quorum.md)
- [TLS key type](decisions/tls-key-type.md)
- [Detailed rules of the commands for keys, topology and restores](decisions/rules-of-operator-commands.md)

Bugs:

- [Commands for identities and successors reported success for nothing](bugs/success-for-nothing.md)
- [A growth signed an irreversible step on old statuses](bugs/growth-on-old-statuses.md)
- [An outdated admin/ wrote revoked-nodes.json without known revocations](bugs/client-file-loses-revocations.md)
- [A typed group size made a minority a majority](bugs/client-group-size.md)
- [Clients counted a vote that a divergent address book revokes](bugs/client-misses-revocation-of-divergent-book.md)
- [A client acted on an outdated address book](bugs/client-outdated-addresses.md)
- [A running client withdrew a true revocation](bugs/client-withdraws-true-revocation.md)
- [Commands that change no topology saved the mesh's address book](bugs/commands-save-address-book.md)
- [One wrong lookup reply stopped a client for good](bugs/contradicted-addresses.md)
- [A coordinated client never learned that its group had moved](bugs/coordinated-client-misses-moves.md)
- [A damaged revoked-nodes.json blocked a revocation](bugs/damaged-revocation-file.md)
- [`--discard-address-book` discarded too much](bugs/discarded-address-book.md)
- [Two copies of admin/ change the same nodes](bugs/diverged-address-books.md)
- [The running nodes of a dropped group stop the mesh (open)](bugs/dropped-group-stops-mesh.md)
- [An enrollment dropped the revocations of a divergent book](bugs/enrollment-drops-stored-revocation.md)
- [An enrollment undid a revocation that only a stopped group had](bugs/enrollment-with-a-stopped-group.md)
- [Connections outlived their certificate's CA](bugs/expired-ca-connections.md)
- [A gateway lost its reads when the nodes' old certificates expired](bugs/expired-server-certificate.md)
- [A verifier counted votes from a retired CA](bugs/forwarder-retired-ca.md)
- [A forwarder kept a placement in a retired group](bugs/forwarder-retired-placement.md)
- [A client could not confirm the size of a shrunken mesh](bugs/group-size-after-retirement.md)
- [Two files of `identity` were not durable](bugs/identity-files-not-synced.md)
- [`identity revoke` reported success for a signer](bugs/identity-revoke-signer.md)
- [The rerun of an interrupted addition added further groups](bugs/interrupted-addition-adds-twice.md)
- [An interrupted replacement's key survived a clock step](bugs/interrupted-key-and-clock-step.md)
- [An interruption ended the wait of a retirement](bugs/interrupted-retirement-loses-statements.md)
- [An interrupted rotation kept a thief's group](bugs/interrupted-rotation-keeps-discarded-group.md)
- [An offline replacement from a backup left the stolen key valid](bugs/key-generations-from-two-copies.md)
- [Keys stayed valid after the step that should end them](bugs/keys-outlive-their-step.md)
- [A killed enrollment locked the administrator out of a mesh from the first release](bugs/killed-enrollment-after-upgrade.md)
- [The rerun of a node's revocation did not write the client's file](bugs/killed-revocation-misses-client-file.md)
- [A busy client kept taking the votes of three faster revoked owners](bugs/late-votes-hide-revocations.md)
- [Mesh names under a CA's name constraints](bugs/name-constraints.md)
- [A node missed the move of all of its peers](bugs/node-misses-move-of-all-peers.md)
- [A repeated `topology add` returned nodes that were in use](bugs/offline-addition.md)
- [An older admin directory calls added nodes nonexistent](bugs/old-admin-rejects-added-node.md)
- [An old admin directory undid a node's revocation](bugs/old-copy-undoes-revocation.md)
- [Another mesh of one external CA was trusted](bugs/other-mesh-of-one-ca.md)
- [An old admin directory omitted added groups](bugs/outdated-address-book.md)
- [`topology add` returned nodes that already served](bugs/pending-addition.md)
- [`ca add` disabled the commands of a mesh with an external CA](bugs/pending-ca-blocks-commands.md)
- [One owner could block a call with another mesh's proof](bugs/proof-from-another-mesh.md)
- [A running node kept refusing a key that a rotation had reinstated](bugs/reinstatement-needs-restart.md)
- [Reinstating a thief's revocations revoked the healthy nodes](bugs/reinstatement-revokes-running-nodes.md)
- [A rejected replacement reported success](bugs/rejected-replacement-reports-success.md)
- [An offline rotation kept the old key valid, or undid a retirement](bugs/rejected-rotation-keeps-old-key.md)
- [A released client with too small a group size still accepted two digests](bugs/released-client-group-size.md)
- [A caller takes the verdicts of replaced machines (narrowed)](bugs/replaced-machines-answer.md)
- [A node from an outdated admin/ admitted a revoked key](bugs/replacement-misses-revocation.md)
- [A replacement withdraws no false revocation](bugs/replacement-withdraws-no-revocation.md)
- [`identity request` failed for a directory without a certificate](bugs/request-before-first-certificate.md)
- [A retirement handed over no report of a node that had just started](bugs/retirement-without-reports.md)
- [Reads took twice their --timeout](bugs/revocation-survey-timeout.md)
- [Where a revocation does not hold (open)](bugs/revocation-windows.md)
- [A revoked identity read from a refilling node](bugs/revoked-reader.md)
- [A rotation at unready nodes undid a retirement](bugs/rotation-before-readiness-undoes-retirement.md)
- [A rotation deleted a true revocation from client/](bugs/rotation-deletes-client-revocation.md)
- [An offline rotation from a backup dropped an active group](bugs/rotation-drops-group.md)
- [A thief's group outlasts the rotation after a topology change](bugs/rotation-keeps-adopted-group.md)
- [A rotation ends a revocation that it has not seen](bugs/rotation-misses-minority-revocation.md)
- [A rotation undid a revocation in a group that its backup lacked](bugs/rotation-misses-unlisted-group.md)
- [A rotation and a replacement required each other](bugs/rotation-needs-lost-key.md)
- [A rotation before a restore undid a retirement](bugs/rotation-on-old-disks-undoes-retirement.md)
- [The documented --reinstate list revoked a healthy majority](bugs/rotation-revokes-majority.md)
- [A majority of the wrong group let a rotation undo a revocation](bugs/rotation-with-unaware-majority.md)
- [The scrubber skipped files of a growing store](bugs/scrubber-rotation.md)
- [`WithIdentity` ignored its own ca.pem](bugs/second-identity-ca-file.md)
- [A client from `WithIdentity` did not survive the move to an external CA](bugs/second-identity-external-ca.md)
- [A second identity missed a CA rotation](bugs/second-identity-misses-rotation.md)
- [A recovering node called an empty topology complete](bugs/short-topology.md)
- [A superseded authority key could stop every client](bugs/superseded-key-revokes-after-rotation.md)
- [A thief of admin/ enrolls a recovery key first](bugs/thief-enrolls-first.md)
- [Two refused certificates for one digest left a permanent mark](bugs/two-refused-certificates-keep-mark.md)
- [Permanent key and topology steps were silent about their scope](bugs/unconfirmed-key-steps.md)
- [An interrupted replacement reported success](bugs/unpublished-replacement-exits-zero.md)
- [The checks of a certificate differed from those of a handshake](bugs/unusable-certificates.md)
- [An unwritable `client/` blocked a node's revocation](bugs/unwritable-client-blocks-revocation.md)
- [WatchEvidence ended with `internal` at a certificate's expiry](bugs/watch-at-certificate-expiry.md)
- [`evidence watch` misses the move of all nodes (open)](bugs/watch-misses-move-of-all-nodes.md)
- [Three liars in a grown group passed for a majority of five](bugs/three-liars-pass-for-five.md)

## Receipts

Decisions:

- [A vote dated after its key's removal makes a receipt invalid](decisions/receipts-after-removal.md)
- [A missing or older revocation file clears nothing](decisions/missing-revocation-file.md)
- [Receipts](decisions/receipts.md)
- [Approvers' signatures in receipts, and offline audits of the registry](decisions/offline-audits.md)
- [Why a receipt doubles the CPU time](decisions/receipt-cost.md)

Bugs:

- [`registry verify` passed a rollback, and omitted inherited revocations](bugs/comparison-passes-rollbacks.md)
- [Revocations did not reach running clients, and a missing file made receipts valid](bugs/revocation-file-not-applied.md)
- [An interrupted revocation made real receipts invalid](bugs/interrupted-revocation-dates-removal.md)
- [A restart published an interrupted revocation with its old time](bugs/restart-publishes-interrupted-revocation.md)
- [`topology activate` still signed on old statuses](bugs/activation-on-old-statuses.md)
- [A revoked node's directory blocked `ca retire`](bugs/ca-retirement-blocked-by-revoked-node.md)
- [The rerun of a revocation cost a group its majority without a confirmation](bugs/revocation-rerun-skips-majority-check.md)
- [Three more removals made real receipts invalid](bugs/removals-ignore-clock-samples.md)
- [Key changes and retirements dropped what only stopped nodes had](bugs/stopped-nodes-lose-revocations.md)
- [Votes from both sides of a quarantine formed a receipt](bugs/receipt-across-a-quarantine.md)
- [The documented receipt rules rejected receipts under a name-constrained CA](bugs/receipt-rules-constrained-names.md)
- [A saved stream response was called invalid](bugs/stream-response-receipt.md)

## Registry and lineage

Decisions:

- [Keeping the authority's journal complete](decisions/admin-journal.md)
- [When `registry apply` asks](decisions/apply-review.md)
- [Relating a committee without a traversal](decisions/lineage-index.md)
- [Lineage and the registry state](decisions/lineage.md)
- [One value per Paxos ballot](decisions/one-value-per-ballot.md)
- [Registry log, barrier and gossip](decisions/registry-log.md)
- [A registry that does not grow with its history](decisions/registry-snapshots.md)
- [Revoking a signer or an ancestor](decisions/signer-revocation.md)
- [Auditing revocations and combined faults](decisions/audit-of-combined-faults.md)
- [Auditing liars, key rotations, growth and early votes](decisions/audit-of-liars-and-rotations.md)
- [Detailed rules of the registry log and of retention](decisions/rules-of-the-registry-log.md)

Bugs:

- [A resumed checkpoint answered from memory that was behind its journal](bugs/checkpoint-answered-behind-its-journal.md)
- [`--yes` registered an erased epoch again](bugs/confirmed-epoch-registered-twice.md)
- [A failed copy of a proof to the journal was never repeated](bugs/failed-journal-copy-is-not-repeated.md)
- [UNKNOWN_COMMITTEE was false](bugs/false-unknown-committee.md)
- [Reads silently copied no update to the journal](bugs/journal-copy-was-silent.md)
- [Each page of the registry log waited for a paused node](bugs/log-pages-wait-for-paused-node.md)
- [An update that could not be replayed blocked only one copy of admin/](bugs/lost-update-blocks-one-copy.md)
- [Majority reads failed on a slow network](bugs/majority-read-high-latency.md)
- [A majority read waited for an abandoned proposal (HANG-8)](bugs/majority-read-waits.md)
- [Merging journals raised a false rollback alarm](bugs/merged-journals.md)
- [The registry log livelocked on a slow network (HANG-4)](bugs/registry-livelock.md)
- [The registry waited between two values, and only the log said so](bugs/registry-wait-shows-only-in-the-log.md)
- [A resolved update still blocked the copy that had it](bugs/resolved-update-blocks-other-copy.md)
- [A retried move deleted the only journal](bugs/retried-move-deleted-the-journal.md)
- [A start without the journal moved the store off it](bugs/start-without-journal-moved-the-store.md)
- [A mount hid acknowledged fences](bugs/mount-hid-acknowledged-fences.md)
- [A script could stop every committee without a confirmation](bugs/unconfirmed-apply.md)

## Rehearsals and backups

Bugs:

- [A rehearsal disabled a working committee, and a killed one could not be rerun](bugs/rehearsal-differs-and-cannot-be-rerun.md)
- [The audit's backup lacked epochs that its checker expected](bugs/audit-backup-lacks-journaled-epochs.md)
- [A backup was called current or valid although it was not](bugs/backup-reported-as-current.md)
- [A backup's anchor skipped the anchorPath check](bugs/backup-anchor-skips-anchor-path-check.md)
- [A booted backup outranked the surviving marker](bugs/booted-backup-outranks-marker.md)
- [A booted backup passed the anchors](bugs/booted-backup-passes-anchor.md)
- [A booted backup of one node marked four intact disks as stale](bugs/booted-backup.md)
- [A backup passed the anchors after a restore drill](bugs/drilled-backup-passes-anchor.md)
- [A preview made a rehearsal's updates real](bugs/dry-run-journals-rehearsal.md)
- [One disk from an interrupted rehearsal stops an intact group](bugs/interrupted-rehearsal-stops-group.md)
- [Backups of an earlier release skip the anchorPath check (open)](bugs/old-backup-drops-anchor-path.md)
- [One booted backup put a rehearsal's entries into the real registry](bugs/rehearsal-extends-real-log.md)
- [A rehearsal's `received-updates/` vouched for its own log](bugs/rehearsed-archive-becomes-real.md)
- [Nodes that a rehearsal added stopped the real mesh](bugs/rehearsed-group-holds-mesh.md)
- [One disk with a later restore made the others set their stores aside](bugs/rehearsed-restore-outranks-mesh.md)
- [A rehearsal's `.update` file escaped the dispute](bugs/rehearsed-update-file-becomes-real.md)
- [A rehearsal's unlearned Paxos vote became a real registry entry](bugs/rehearsed-vote-becomes-real.md)
- [A restore made a rehearsal's registry entries real](bugs/restore-continues-rehearsed-log.md)
- [A rotation from a backup undid a node's revocation](bugs/rotation-from-backup-undoes-revocation.md)
- [A stopped witness blocked a cold start without end](bugs/stopped-rehearsed-witness.md)
- [A witness's tested backup stops an intact group](bugs/tested-witness-backup.md)
- ["Recover from a disaster" sealed a healthy mesh, and its step 7 failed](bugs/disaster-procedure-seals-needlessly.md)

## Restore

Decisions:

- [Porting the reproductions of restores, storage and topology](decisions/ported-restore-and-storage-reproductions.md)
- [Restore IDs ran ahead of the clock](decisions/restore-ids.md)
- [The dry run of a restore hid its scope](decisions/restore-plan.md)
- [Which of two logs a replay follows, and when an import takes effect](decisions/abandoned-logs-and-late-imports.md)
- [A newer disk that starts after a false `resume` is set aside](decisions/newer-disk-after-false-resume.md)
- [A restore replays only what is known to be real](decisions/restore-replays-only-known-facts.md)

Bugs:

- [An abandoned registry log circulated in its group without end](bugs/abandoned-log-circulates.md)
- [One stale disk with an abandoned restore order blocked its group](bugs/abandoned-restore-order.md)
- [An abandoned revocation reached new identities](bugs/abandoned-revocation-reaches-identities.md)
- [A client holds at a group that was added after a restore (open)](bugs/added-group-holds-after-restore.md)
- [Two old disks in turn force a restore in a group of two (open)](bugs/alternating-old-disks-force-restore.md)
- [`registry apply` printed only "Stored" for an epoch that a restore had sealed](bugs/apply-of-restored-epoch.md)
- [A `registry apply` that spanned a restore registered an erased epoch](bugs/apply-spans-restore.md)
- [A restore of group 0 cleared an auditor's alarm for all groups](bugs/auditor-alarm-after-partial-restore.md)
- [A silent revert hid records behind the peers' cursors](bugs/silent-revert-reuses-positions.md)
- [An intact disk was set aside for an entry that only it had learned](bugs/intact-disk-set-aside.md)
- [Two simulated schedules exceeded the simulator's own bounds](bugs/simulator-exceeds-its-bounds.md)
- [All owners confirmed one abandoned registry tail](bugs/unanimous-abandoned-tail.md)
- [Two emptied disks confirm the abandoned entries of one salvaged store](bugs/emptied-disks-confirm-abandoned-tail.md)
- [A registry entry defeats the restore that an unconfirmed tail needs](bugs/entry-after-tail-blocks-restore.md)
- [A restore, refills and eight cold starts raised a false rollback alarm](bugs/false-alarm-after-restore-and-refills.md)
- [A restore of group 0 ignored a proof that every log had lost](bugs/first-group-restore-ignores-lost-proof.md)
- [An owner forgot a fence, and its group asked for a restore](bugs/forgotten-fence-forces-restore.md)
- [An interrupted enrollment and a restore blocked each other](bugs/interrupted-enrollment-blocks-restore.md)
- [A later restore got a lower ID than an erased one](bugs/later-restore-gets-lower-id.md)
- [A restore that a client had seen disabled its placement audit](bugs/moved-epoch-at-restored-group.md)
- [One newer disk emptied its group during an interrupted restore (RESTORE-8)](bugs/newer-disk-during-restore.md)
- [Very old anchors of an earlier release force a restore (open)](bugs/old-anchor-before-earlier-restore.md)
- [A power loss just after a second restore forced a third](bugs/old-marker-forces-restore.md)
- [An old, killed restore was reported as a new success](bugs/old-restore-reported-as-new.md)
- [A newer backup beside older images blocked the restore](bugs/older-images-block-restore.md)
- [A restore order made an abandoned log part of the restore](bugs/order-adopts-abandoned-log.md)
- [A restore of one group cleared the rollback alarm](bugs/partial-restore-cleared-alarm.md)
- [After a power loss, a restore disputes its own replay](bugs/power-loss-disputes-own-replay.md)
- [Only node-0 kept the received updates](bugs/received-updates-on-one-node.md)
- [The dispute waited for a disk that no peer could reach](bugs/replaced-survivor-blocks-restore.md)
- [A plain restore after a later rollback repeated only group 0](bugs/rerun-after-later-rollback.md)
- [The rerun of a restore excused an owner that had restarted](bugs/rerun-excuses-restarted-owner.md)
- [The rerun of a restore ignored a group that had not answered](bugs/rerun-ignores-group-without-boot-ids.md)
- [A command that overlapped a restore advised another](bugs/restore-advised-during-restore.md)
- [A restore from before a retirement always failed](bugs/restore-after-retirement.md)
- [A restore ID near 2^64 blocked every later restore](bugs/restore-id-overflow.md)
- [A rollback of data/ lost stored evidence](bugs/restore-lost-evidence.md)
- [A seal after a restore was forgotten](bugs/seal-after-restore-is-forgotten.md)
- [A replay mixed an abandoned log with the current one](bugs/replay-mixes-histories.md)
- [The advised restore lost the backup's quarantines](bugs/restore-without-import.md)
- [A restore replayed a rehearsal's parents if most owners had them](bugs/majority-of-rehearsed-archives.md)
- [A restore from a slow clock hid lost acceptances](bugs/restore-with-slow-clock.md)
- [A disk that returned after a restore lost its revocations](bugs/late-disk-loses-revocation.md)
- [A restored epoch on a retired group held for good](bugs/restored-epoch-on-retired-group.md)
- [A restore revoked its own identity](bugs/restore-revokes-own-identity.md)
- [An import adopted an abandoned address book](bugs/import-adopts-abandoned-address-book.md)
- [A late import left the successor epochs out of date](bugs/late-import-leaves-outdated-successors.md)
- [A restore missed the proofs in moved anchor directories](bugs/restore-misses-moved-anchors.md)
- [A restore did not replay the seal of an earlier restore](bugs/restore-omits-earlier-seal.md)
- [A stored restore order vouched for an abandoned log](bugs/restore-order-outlives-its-log.md)
- [A restore replayed a rejected update instead of the confirmed one](bugs/restore-rejected-update.md)
- [A restore reported too little and did too much](bugs/restore-result.md)
- [A restore reused the IDs of a burst of erased epochs](bugs/restore-reuses-ids-of-a-burst.md)
- [A plain restore selects its groups too early](bugs/restore-selects-groups-too-early.md)
- [A restored group asked for a restore again](bugs/restored-cold-start.md)
- [A resumed restore named an epoch that had been used](bugs/resumed-restore-names-used-epoch.md)
- [Two restores skipped to the same epoch ID](bugs/skipped-epoch-ids-repeat.md)
- [Superseded copies of a majority force a restore (narrowed)](bugs/superseded-copies-force-restore.md)
- [A plain restart briefly asked for a restore](bugs/transient-needs-restore.md)
- [An erased epoch number was registered again](bugs/unknown-lost-epochs.md)
- [Two restores named the same unused epoch](bugs/unused-epoch-named-twice.md)

## Retention

Decisions:

- [Retention sealed and pruned on an outdated check](decisions/retention-suspension.md)
- [Retention](decisions/retention.md)

Bugs:

- [A prune hid that a restore had lost releases](bugs/pruned-restored-epoch-hides-loss.md)
- [Clocks that were behind made retention prune early](bugs/slow-clocks-prune-early.md)
- [A held request made retention seal a committee's only used epoch](bugs/held-request-supersedes-epoch.md)
- [Retention hid that another command had pruned an epoch before its export](bugs/export-after-concurrent-prune.md)
- [One committee's seals kept retention from pruning any other](bugs/frequent-seals-fail-retention.md)
- [A full volume blocked the prune that would free it](bugs/full-archive-blocks-prune.md)
- [A prune through a high round needed no confirmation](bugs/high-round-prune.md)
- [`registry prune` named one skipped committee with another's cause](bugs/prune-names-another-committees-cause.md)
- [A prune on a full disk failed at the index](bugs/prune-without-room-for-the-index.md)
- [A restore's result omitted a committee that its plan had counted](bugs/restore-omits-pruned-committee.md)
- [A restore replays a prune that a lost restore had canceled](bugs/restore-replays-canceled-prune.md)
- [A resumed prune hid a rollback](bugs/resumed-prune.md)
- [Retention sealed the live epoch after a prune of its finished rounds](bugs/retention-after-partial-prune.md)
- [A mark from a wrong clock made retention early or late](bugs/retention-copied-time.md)
- [One group's outage stopped all retention](bugs/retention-failed-group.md)
- [Retention pruned an acceptance that was seconds old](bugs/retention-fresh-acceptance.md)
- [One wrong clock stopped a committee's retention](bugs/retention-future-recheck.md)
- [Retention ignored re-checks](bugs/retention-ignored-rechecks.md)
- [Retention missed the re-checks of a group that was cut off](bugs/retention-misses-recheck-in-partition.md)
- [A re-check made retention prune the live epoch](bugs/retention-rechecked-trial.md)
- [Retention sealed by an outdated registry](bugs/retention-stale-registry.md)
- [Retention pruned live epochs](bugs/retention-wrong-ages.md)
- [A salvage kept pruned ranges of another log](bugs/salvaged-pruned-ranges.md)
- [`registry apply` pruned the only open epoch without `--yes`](bugs/unconfirmed-prune-of-open-epoch.md)
- [After a retirement, no list of acceptances was complete](bugs/retired-group-is-undated.md)
- [A lagging owner made a pruned period look complete](bugs/lagging-owner-hides-a-pruned-release.md)

## Signatures and signing

Decisions:

- [Signatures without AVX-512: one engine, two instruction sets](decisions/signature-avx2.md)
- [Signatures without IFMA: fewer lanes, double precision, one inversion](decisions/signature-fma.md)
- [Key tables before the first signature](decisions/key-tables.md)
- [The client checks the signatures, and owners store them unverified](decisions/client-prechecks.md)
- [Key tables of 1.5 KiB](decisions/compact-key-tables.md)
- [Signature review](decisions/signature-review.md)
- [Signatures in a server: new keys and cold caches](decisions/signature-server-cost.md)
- [Signature verification: comb tables on eight lanes](decisions/signature-verification.md)
- [The signing history](decisions/signing-history.md)

Bugs:

- [A deleted record of a signing history permitted a second digest](bugs/deleted-history-record-signs-twice.md)
- [A wrong history path signed two digests](bugs/wrong-history-path-signs-twice.md)
- [Concurrent commands lost signatures, proofs and receipts](bugs/concurrent-output-files.md)
- [A cosigner signed for the wrong mesh](bugs/cosigner-mesh-name.md)
- [Common exports of keys and certificates were neither read nor named](bugs/key-file-formats.md)
- [An interrupted sign blocked other users' cosigning](bugs/lock-file-umask.md)
- [After Ctrl-C, `sign` signed a truncated release](bugs/sign-after-interrupt.md)
- [`sign --payload -` signed a file named `-`](bugs/sign-standard-input.md)

## Speed and scale

Decisions:

- [The cost of a request that arrives alone, and huge pages](decisions/huge-pages.md)
- [The baseline commit](decisions/baseline.md)
- [The direct reference](decisions/direct-reference.md)
- [Direct votes](decisions/direct-votes.md)
- [Making the event loop cheaper, and finding the tail](decisions/event-loop.md)
- [Figures of the first release](decisions/first-release-figures.md)
- [The full mesh on separate machines](decisions/full-mesh.md)
- [Growing history and a changing fleet](decisions/growing-history.md)
- [The cost of each protocol and each kind of request](decisions/interfaces.md)
- [Deciding a key without a leader](decisions/leaderless-decisions.md)
- [600 processes on 32 cores](decisions/many-processes.md)
- [The reference systems](decisions/references.md)
- [One thread from the packet to the reply](decisions/request-path.md)
- [Direct votes at saturation](decisions/saturation.md)
- [The default stripe count](decisions/scaling.md)
- [Transport, scheduling and the event loop](decisions/scheduling.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [Figures of earlier commits](decisions/figures-of-earlier-commits.md)
- [Saturation with prechecks](decisions/saturation-with-prechecks.md)
- [Verifiers that share a host](decisions/shared-hosts.md)

Bugs:

- [An ended stream blocked the event loop](bugs/stream-blocks-event-loop.md)

## Storage

Decisions:

- [Commits that share no sector](decisions/commit-journal.md)
- [Committing a slow log directly](decisions/direct-commit.md)
- [A commit thread outside Go's scheduler](decisions/commit-thread.md)
- [Telling a journal from its copy](decisions/journal-identity.md)
- [Telling damage from a torn write](decisions/journal-units.md)
- [An interval between reads](decisions/read-interval.md)
- [The tail with prechecks, and 60 verifiers on one machine](decisions/tail-latency.md)
- [A full disk could neither be pruned nor started on](decisions/full-disk-reserve.md)
- [The bytes of a decision](decisions/decision-size.md)
- [Large stores, measured](decisions/large-store-measurements.md)
- [A salvage of the damaged files only](decisions/local-repair.md)
- [Scans for marks that follow their selection](decisions/mark-scans.md)
- [A partitioned index](decisions/partitioned-index.md)
- [A prune whose cost follows the pruned data](decisions/proportional-pruning.md)
- [Storage commit path](decisions/storage-commit.md)
- [Storage index](decisions/storage-index.md)
- [Withholding the log tail of an earlier release](decisions/withheld-log-tail.md)
- [Splitting `storage.Store`](decisions/store-split.md)

Bugs:

- [A commit's checks preceded its write, and one of its errors was dropped](bugs/commit-checks-preceded-the-write.md)
- [A copied journal passed for the original](bugs/copied-journal-passed-for-the-original.md)
- [An interrupted write made a journal pass for a copy](bugs/interrupted-write-passed-for-a-copy.md)
- [Damage at the end of a journal passed for a torn write](bugs/journal-damage-passed-for-a-torn-write.md)
- [`status` hid full anchor volumes](bugs/status-hides-full-anchor-volume.md)
- [Nodes acknowledged writes to deleted files](bugs/commits-to-deleted-files.md)
- [One failed sync marked an intact disk corrupt](bugs/failed-sync-as-corruption.md)
- [A frozen file system blocked the event loop](bugs/frozen-data-volume.md)
- [A node with a full disk held every new epoch](bugs/full-disk-holds-new-epochs.md)
- [Details that can differ between answers](bugs/order-dependent-details.md)
- [Records of a lost epoch entered a new epoch (STORE-3)](bugs/orphaned-records.md)
- [Orphans set the stores of active nodes aside](bugs/orphans-set-active-stores-aside.md)
- [A prune deleted a segment whose live records were only in the journal](bugs/relocation-in-the-journal.md)
- [A second failure during a reopening crashed the node](bugs/reopen-panic.md)
- [A repaired record made a real acceptance void](bugs/repaired-record-voids-acceptance.md)
- [One unreadable sector caused endless salvages](bugs/salvage-loop.md)
- [Entries behind a filled gap returned at a restart during a restore](bugs/salvaged-entries-return-at-restart.md)
- [Registry entries behind a damaged one returned after a restore (STORE-1)](bugs/salvaged-entries-return.md)
- [A waiting node advised erasing the only copy of an acceptance](bugs/tail-remedy-drops-acceptance.md)
- [Three damaged records forced a restore](bugs/three-damaged-records.md)
- [A start truncated intact records](bugs/truncation-before-journal.md)
- [A moved store was not durable](bugs/unsynced-moved-store.md)

## Testing

Decisions:

- [Which reproductions run in default CI](decisions/regressions-in-ci.md)
- [Operator faults in chaos](decisions/chaos-operator-faults.md)
- [Chaos on real processes](decisions/chaos.md)
- [Checked runs with 600 and 1,000 processes](decisions/checked-runs-at-scale.md)
- [One experiment on many machines](decisions/many-machines.md)
- [Design and library review](decisions/design-review.md)
- [Independent check of the anchors and the new recovery](decisions/independent-check-of-anchors.md)
- [Independent check](decisions/independent-check.md)
- [Long simulation runs, and a review of changed fault tests](decisions/independent-review-of-fault-tests.md)
- [Load generator and checker](decisions/load-generator.md)
- [Keys of the load generator](decisions/load-keys.md)
- [A bounded model of the rollback rules](decisions/quorum-model.md)
- [Reading check](decisions/reading-check.md)
- [Review of the tests that the anchor redesign replaced](decisions/review-of-replaced-tests.md)
- [Testing the signature kernels](decisions/signature-testing.md)
- [Deterministic simulation](decisions/simulation.md)
- [The simulator missed forged votes and false marks](decisions/simulator-liars-and-marks.md)
- [Simulating anchors, an operator and silent owners](decisions/simulator-trust-model.md)
- [One identity's flood caused holds for another](decisions/strict-flood-test.md)
- [Fault tests that were weakened, or kept faults apart](decisions/stricter-fault-tests.md)
- [Checking direct votes](decisions/vote-review.md)
- [The simulator runs the operator's commands](decisions/simulated-commands.md)
- [Which cases are limits](decisions/review-of-limits.md)
- [What the fourth release reached, missed and did not try](decisions/state-of-the-goals.md)

Bugs:

- [The README's test command failed](bugs/test-command-fails-on-a-saturated-machine.md)
- [A mutant of `restore --all` was detected only by chance](bugs/mutant-detected-by-chance.md)
- [A test of early votes froze a needed peer](bugs/refill-test-freezes-a-needed-peer.md)
- [The oldest allowed Go hung a verifier](bugs/oldest-go-has-tls-bugs.md)
- [The chaos test was killed while it made progress](bugs/chaos-test-exceeds-command-timeout.md)
- [At its descriptor limit, a Go client starved whole groups](bugs/descriptor-eviction.md)
- [At its descriptor limit a gateway decided, but stayed `NOT_SERVING`](bugs/gateway-at-descriptor-limit.md)
- [With very few descriptors a gateway was `SERVING`, but decided nothing](bugs/gateway-low-descriptor-limit.md)
- [Tests that assumed that every owner has an acceptance](bugs/late-owner-in-tests.md)
- [`load` believed one sealed answer for every key](bugs/load-believed-sealed-answers.md)
- [Newer rules hid three mutants](bugs/mutants-hidden-by-newer-rules.md)
- [At its descriptor limit, a client never got a verdict for a re-check](bugs/recheck-at-descriptor-limit.md)
- [A rehearsal test killed the real group before its starts were durable](bugs/rehearsal-test-kills-before-durable-start.md)
- [The shipped descriptor limit was too low for 90 days of records](bugs/shipped-descriptor-limit.md)
- [The simulator did not recognize a replacement with a lower incarnation](bugs/simulator-misses-replacement.md)
