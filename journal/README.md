# Journal

Each entry covers one design decision: the problem, every option that was tried with its figures, and the wrong guesses.
An entry describes the code at the time of writing. [The manual](../README.md#documentation) describes it today.

## Deciding a certificate

- [leaderless-decisions](leaderless-decisions.md): Why a key needs no leader and no consensus
- [direct-votes](direct-votes.md): Why the client asks all owners and counts their votes
- [vote-review](vote-review.md): A review and simulation of the vote counting
- [majority-backed-results](majority-backed-results.md): What a single vote may add to a result
- [group-size](group-size.md): Where a client gets the group size, and other settings that a person types
- [receipts](receipts.md): Signed votes as an offline proof of an acceptance
- [mark-audit-fields](mark-audit-fields.md): Who may see when a release was checked, and by whom

## Registry, lineage and evidence

- [registry-log](registry-log.md): Paxos, barriers and gossip for the facts that every group needs
- [registry-snapshots](registry-snapshots.md): Keeping memory and start time independent of history
- [lineage](lineage.md): Computing weight, and the rejected definitions of it
- [lineage-index](lineage-index.md): Relating a committee's members without a traversal
- [evidence-latency](evidence-latency.md): The time from a conflict to stored evidence
- [proof-verification](proof-verification.md): Verifying a burst of proofs off the event loop
- [unlogged-proofs](unlogged-proofs.md): Proofs that have not reached the registry log
- [evidence-stream](evidence-stream.md): Resume tokens that survive a restore
- [exposure](exposure.md): Finding the releases that a late parent affects
- [signer-revocation](signer-revocation.md): Revoking a stolen signing key, and reports for a period

## Recovery and rollbacks

- [recovery](recovery.md): Incarnations, fences and copies
- [early-votes](early-votes.md): Voting on new keys before a copy ends
- [range-comparison](range-comparison.md): Copying only the key ranges that differ
- [rollback-detection](rollback-detection.md): Store identities, anchors and witnesses
- [hypervisor-signals](hypervisor-signals.md): Detecting a memory snapshot on stock hypervisors
- [stray-copies](stray-copies.md): Second copies of a node, and backups that a restore abandoned
- [restore-plan](restore-plan.md): Planning a restore before it changes anything
- [admin-journal](admin-journal.md): Keeping the authority's journal complete

## Storage

- [storage-commit](storage-commit.md): The commit path and its sync
- [commit-journal](commit-journal.md): Commits that share no sector
- [direct-commit](direct-commit.md): Committing a slow log directly
- [storage-index](storage-index.md): The choice of the index
- [large-store-design](large-store-design.md): A store and a recovery whose cost follows the data concerned
- [partitioned-index](partitioned-index.md): Partitions and range fingerprints
- [proportional-pruning](proportional-pruning.md): A prune whose cost follows the pruned data
- [local-repair](local-repair.md): Repairing one file, and converting older stores
- [many-files](many-files.md): File descriptors and monitoring for 45,000 files
- [mark-scans](mark-scans.md): Scans that read only the selected epochs
- [blocked-loop](blocked-loop.md): Answering while the file system is frozen

## Signatures

- [signature-verification](signature-verification.md): Comb tables on eight lanes
- [signature-avx2](signature-avx2.md): The same engine without AVX-512
- [signature-fma](signature-fma.md): Fewer lanes, double precision and one inversion without IFMA
- [key-tables](key-tables.md): Building key tables before the first signature
- [signature-server-cost](signature-server-cost.md): New keys and cold caches in a server
- [signature-testing](signature-testing.md): Testing the field arithmetic
- [signature-review](signature-review.md): A review of the kernels

## Request path and overload

- [scheduling](scheduling.md): The transport and the scheduling of many nodes
- [event-loop](event-loop.md): A cheaper event loop, and the causes of its tail latency
- [request-path](request-path.md): One thread from the packet to the reply
- [huge-pages](huge-pages.md): Why a request that arrives alone is expensive, and what helps
- [intake](intake.md): The split into intake, voter and coordinator
- [saturation](saturation.md): Direct votes against coordinated mode at saturation
- [hedging-and-overload](hedging-and-overload.md): Hedging, retries and the collapses that they fixed
- [isolation](isolation.md): One overload policy for all protocols
- [overload](overload.md): Overload from thousands of clients, and each rule's gain
- [uncharged-bytes](uncharged-bytes.md): Memory that no identity's account held

## Clients and connections

- [gateway](gateway.md): The sidecar for other languages
- [stock-clients](stock-clients.md): Why gRPC and JSON are slower than the Go client
- [client-metrics](client-metrics.md): Metrics and readiness on the client's side
- [connection-recovery](connection-recovery.md): Connections after a partition or a restart
- [session-tickets](session-tickets.md): TLS resumption across a verifier's restart

## Keys and operations

- [tls-key-type](tls-key-type.md): The key type of TLS identities
- [certificate-validity](certificate-validity.md): Certificates and wrong clocks
- [name-constraints](name-constraints.md): Mesh names under a CA's name constraints
- [key-rotation](key-rotation.md): Replacing the authority key and the CA
- [node-revocation](node-revocation.md): Revoking a node's key
- [operations-commands](operations-commands.md): Commands that cannot be undone
- [apply-review](apply-review.md): When `registry apply` asks
- [retention](retention.md): Where an epoch's age comes from
- [export](export.md): An export of 2 TB a day
- [group-retirement](group-retirement.md): Removing a drained group

## Code structure

- [layout](layout.md): The layers of packages
- [registry-log-ownership](registry-log-ownership.md): Who owns the registry log's state
- [replica-ownership](replica-ownership.md): Who owns the replica's state
- [collector-ownership](collector-ownership.md): Who owns the Go client's state
- [admin-ownership](admin-ownership.md): Who owns the state of the operator's commands
- [design-review](design-review.md): A review of the design and its libraries
- [reading-check](reading-check.md): Following one certificate through the code as a newcomer

## Testing

- [simulation](simulation.md): The deterministic simulator and its mutants
- [rare-schedules](rare-schedules.md): What only a million schedules found
- [chaos](chaos.md): Faults on real processes
- [chaos-operator-faults](chaos-operator-faults.md): Operators' mistakes in chaos runs
- [independent-check](independent-check.md): A checker that shares no code with the product
- [independent-review-of-fault-tests](independent-review-of-fault-tests.md): A review of changed fault tests
- [upgrades](upgrades.md): The changelog's upgrade steps, run from both releases under load
- [load-generator](load-generator.md): The load generator and its checker
- [load-keys](load-keys.md): Why the load generator's keys are secret

## Measurements

- [references](references.md): The reference systems
- [direct-reference](direct-reference.md): The reference for direct votes
- [baseline](baseline.md): The first version that ran end to end
- [first-release-figures](first-release-figures.md): The figures of the first release
- [second-release-figures](second-release-figures.md): The performance page of the second release
- [separate-machines](separate-machines.md): Rates, layouts, recovery and fault campaigns against the second release
- [full-mesh](full-mesh.md): 600 verifiers on separate machines
- [many-processes](many-processes.md): 600 verifiers on one machine
- [scaling](scaling.md): The default stripe count
- [interfaces](interfaces.md): The cost of each protocol and kind of request
- [growing-history](growing-history.md): Repair and pruning with 30 million decisions
- [large-store-measurements](large-store-measurements.md): Large stores, measured at size
- [cost-measurements](cost-measurements.md): CPU, saturation and 1,000 processes, against the second release
