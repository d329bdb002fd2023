package simulation

// Situation is a dangerous state that the schedules must reach for their
// success to mean anything.
type Situation int

const (
	lostUnsyncedWrites Situation = iota
	crashDuringRecovery
	oldDisk
	emptyDisk
	corruptDisk
	failedDisk
	maximumStaleDisks
	coldStart
	twoActiveCopies
	supersededCopy
	obsoleteReply
	repeatedReply
	obsoleteFence
	copiedVote
	preemptedProposer
	copyAfterRelocation
	acceptanceWithStaleDisk
	racingCertificates
	refusalAfterAcceptance
	lostQuorum
	quarantinedSigner
	revokedSigner
	pendingEvidence
	sharedLineage
	sealedKey
	compactedEpoch
	startFromSnapshot
	evidenceAfterFaults
	restoredGroup
	restoredRegistryGroup
	restoredMesh
	retiredGroup
	shrunkToOneGroup
	abandonedBackup
	obsoleteDisk
	obsoleteRecords
	strayCopy
	divergedStrayCopy
	replacedMachine
	revokedCopy
	revokedSender
	foreignDisk
	adoptedDisk
	oldDiskWithAnchor
	majorityRollback
	meshRollback
	resumedSnapshot
	reportedSnapshot
	copiedAnchor
	missingAnchor
	laterFrame
	silentSnapshot
	falseDeclaration
	returnedOriginal
	disruptedProcess
	resumedGroup
	siteOutage
	coldStartWithoutSite
	restoredAfterFaults
	directVerdict
	coordinatedVerdict
	forwardedVerdict
	votesAfterCoordinator
	obsoleteVote
	carriedProof
	repairedRegistryLog
	brokenConnection
	batchedReceipt
	declinedVote
	recoveredLostSegment
	countedForgedVote
	importedRecord
	inheritedCursor
	// Only RunPrecheckSchedule reaches the situations from here on.
	falseAcceptance
	acceptanceAfterForgery
	unverifiedCopyInRecovery
	// Only RunSlowCopySchedule is sure to reach those from here on.
	earlyVote
	copiedKey
	faultDuringEarlyVotes
	resumedImport
	// Only RunReinstallSchedule reaches this one.
	secondFirstStart
	situationCount
)

var situationNames = [situationCount]string{
	lostUnsyncedWrites:      "a crash lost unsynced writes",
	crashDuringRecovery:     "a node crashed during recovery",
	oldDisk:                 "a disk was rolled back",
	emptyDisk:               "a disk was erased",
	corruptDisk:             "a disk was corrupted",
	failedDisk:              "a read or write error stopped a node",
	maximumStaleDisks:       "only a majority of a group had intact disks",
	coldStart:               "a stale disk recovered without R active peers",
	twoActiveCopies:         "two copies of a node were active",
	supersededCopy:          "a superseded copy exited",
	obsoleteReply:           "a superseded incarnation's acknowledgement arrived",
	repeatedReply:           "one reply answered several merges",
	obsoleteFence:           "a stopped process's fence arrived",
	copiedVote:              "recovery copied an undecided Paxos value",
	preemptedProposer:       "a proposer met another proposer's ballot",
	copyAfterRelocation:     "a peer copied a log that pruning had relocated",
	acceptanceWithStaleDisk: "a group with a stale disk accepted",
	racingCertificates:      "conflicting certificates were open at once",
	refusalAfterAcceptance:  "a refusal listed another, accepted digest",
	lostQuorum:              "a marked digest lost its quorum",
	quarantinedSigner:       "a certificate had a quarantined signer",
	revokedSigner:           "a certificate had a revoked signer",
	pendingEvidence:         "an answer preceded the storing of its evidence",
	sharedLineage:           "shared lineage lowered a weight",
	sealedKey:               "a sealed key was refused",
	compactedEpoch:          "a key of a compacted epoch was refused",
	startFromSnapshot:       "a node started from a registry snapshot",
	evidenceAfterFaults:     "evidence was logged after the faults, without a request",
	restoredGroup:           "a group was restored from a backup",
	restoredRegistryGroup:   "the registry group was restored from a backup",
	restoredMesh:            "the whole mesh was rolled back and restored",
	retiredGroup:            "a group was retired",
	shrunkToOneGroup:        "a mesh shrank to one group",
	abandonedBackup:         "a node started from a backup that a restore had abandoned",
	obsoleteDisk:            "a disk with abandoned registry entries was set aside",
	obsoleteRecords:         "a salvaged disk with records of an abandoned epoch was set aside",
	strayCopy:               "a stray copy of a node ran",
	divergedStrayCopy:       "a stray copy had a registry log and an address book of its own",
	replacedMachine:         "a node moved to a new machine",
	revokedCopy:             "a copy with a revoked key exited",
	revokedSender:           "a message from a revoked key was dropped",
	foreignDisk:             "a node was started on another node's or mesh's disk",
	adoptedDisk:             "a node started on its own disk without an identity",
	oldDiskWithAnchor:       "a data directory was rolled back without its anchor",
	majorityRollback:        "a group held after the rollback of a majority",
	meshRollback:            "a group held after the rollback of the whole mesh",
	resumedSnapshot:         "a machine revealed a memory snapshot during faults",
	reportedSnapshot:        "other nodes' reports revealed a memory snapshot",
	copiedAnchor:            "an anchor directory was rolled back with a copy of its files",
	missingAnchor:           "a journal was lost",
	laterFrame:              "a resumed process found a later frame in its journal",
	silentSnapshot:          "an owner returned to a memory snapshot without a signal",
	falseDeclaration:        "an owner returned to an image under a false declaration or statement",
	returnedOriginal:        "a replaced machine returned",
	disruptedProcess:        "a pause or a step of the clock caused a recovery",
	resumedGroup:            "the operator resumed a group",
	siteOutage:              "a group was disturbed while a site was down",
	coldStartWithoutSite:    "a site stayed down after a power loss during faults",
	restoredAfterFaults:     "random faults exceeded the bound, and the group was restored",
	directVerdict:           "a client decided on direct votes",
	coordinatedVerdict:      "a client took a coordinator's verdict",
	forwardedVerdict:        "a verifier decided on the votes that it had asked for",
	votesAfterCoordinator:   "a coordinated client fell back to direct votes",
	obsoleteVote:            "a superseded incarnation's vote arrived",
	carriedProof:            "a client carried a proof to other owners",
	repairedRegistryLog:     "a client asked owners for a longer registry log",
	brokenConnection:        "a connection broke during a call",
	batchedReceipt:          "a receipt had a vote that shared its signature",
	declinedVote:            "an owner declined an optional request",
	recoveredLostSegment:    "a later frame caused the retransmission of a lost one",
	countedForgedVote:       "an acceptance needed both honest and forged votes",
	importedRecord:          "an empty disk imported a record",
	inheritedCursor:         "a refill continued from a cursor of its source",

	falseAcceptance:          "a majority endorsed a forgery without a check",
	acceptanceAfterForgery:   "a certificate was accepted for a key that a forgery had taken",
	unverifiedCopyInRecovery: "a recovery copied an unverified record",

	earlyVote:             "a new process voted before its recovery ended",
	copiedKey:             "a recovery copied a record for an early vote",
	faultDuringEarlyVotes: "a fault hit a node that voted early",
	resumedImport:         "a later start continued an import",

	secondFirstStart: "a reinstalled group started as new",
}

func (s Situation) String() string { return situationNames[s] }

// Coverage says, by Situation, whether a run reached it.
type Coverage [situationCount]bool

func (m *mesh) mark(situation Situation) { m.markIf(situation, true) }

func (m *mesh) markIf(situation Situation, isReached bool) {
	m.coverage[situation] = m.coverage[situation] || isReached
}
