// Package recovery decides when a verifier may count in its group's majorities. It has three jobs:
//
//   - Recover at every start: reserve and fence a new incarnation, and have enough trusted peers copied
//     (attempt.go, reserve.go, restore.go), and let the node vote during a long copy (earlyvotes.go).
//   - Decide whether the disk is trusted: by its anchor (disk.go, memoryanchor.go, upgrade.go), by statements and fences
//     (trust.go), by witnesses' reports (reports.go), and after a pause (disruption.go).
//   - Stop a process that is not its node's current one (fenced.go, stray.go, adoption.go).
//
// These parts own the state, and none of them calls Recovery:
//
//   - ownDisk has the stored state and the trust, and incarnation has the current incarnation and its early votes.
//   - run lasts for one recovery. Each of its attempts has a peerset.Set, a fencing and an acceptorCopy.
//   - Package witness has the reports.
//
// It is the only writer of Host.Active, Host.Vector, Host.RestoreID and Host.FirstStartID, apart from a failure of the host.
package recovery

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// CopyState is the progress of the copy from a fenced peer.
type CopyState uint8

// The states of a copy.
const (
	CopyRunning CopyState = iota
	CopyComplete
	// CopyAbandoned means that the peer has stopped or restarted.
	CopyAbandoned
)

// Records is the owner of the node's records, which does the copying. Its writes precede those of the Recovery that calls it.
type Records interface {
	// GetBoot names the current start of the node's log.
	GetBoot() wire.BootID
	// BeginBoot takes a new name, because the log may reuse its positions from the durable end on.
	BeginBoot()
	// ForgetBoots voids the peers' cursors into this log, except those of the latest keptCount starts.
	ForgetBoots(keptCount int)
	// GetCursor returns how much of the log of the peer at slot is joined.
	GetCursor(slot int) wire.Cursor
	// IsCursorVoid reports whether a peer with cursor must compare this whole log again.
	IsCursorVoid(cursor wire.Cursor) bool

	// HasLostRecords reports whether records that a salvage has lost still wait for a repair.
	HasLostRecords() bool
	// RequestRepair asks the peers for those records.
	RequestRepair()
	// EndRepairWait reports whether a recovery that has its peer set may begin to copy.
	EndRepairWait() bool

	// BeginRecovery runs when an active node begins to recover, before the disk changes.
	BeginRecovery()
	// SaveIncarnation runs for each incarnation that a recovery chooses.
	SaveIncarnation(incarnation quorum.Incarnation)
	// StartCopy begins to join what the peer at slot had at its reply.
	StartCopy(slot int, reply *wire.FenceReply)
	// GetCopyState describes the last StartCopy of slot.
	GetCopyState(slot int) CopyState
	// GetStatementSources returns the peers whose statements without a record have been joined since their last StartCopy.
	GetStatementSources() quorum.Slots
	// GetRefillProgress returns the bytes of a peer's log that an empty disk has imported, and must import. totalSize is 0 without such an import.
	GetRefillProgress() (importedSize, totalSize uint64)
	// BeginEarlyVotes runs once per incarnation, before IsVotingEarly becomes true.
	BeginEarlyVotes()
	// FinishRecovery runs last before the node becomes active.
	FinishRecovery()
	// StartAntiEntropy joins the log of the active peer at slot up to end, unless a copy from it runs.
	StartAntiEntropy(slot int, end wire.Cursor)
}

// Recovery is the state machine. It passes messages to the parts that own the state, and alone begins and ends a recovery.
type Recovery struct {
	host    *host.Host
	log     *registrylog.Log
	records Records

	disk          *ownDisk
	incarnation   incarnation
	run           run
	witnessGroups witness.Groups
	reports       *witness.Reports
	reporter      *witness.Reporter
	resume        *witness.ResumeDetector
	addressCheck  addressCheck
	proofPages    proofPages
}

// New returns the Recovery of disk, which does nothing until Start.
func New(h *host.Host, log *registrylog.Log, disk *Disk) *Recovery {
	r := &Recovery{
		host: h, log: log, witnessGroups: witness.NewGroups(h, log.Members), reports: witness.NewReports(h),
		disk:         &ownDisk{host: h, log: log, state: disk.state, disruptionMarker: disk.disruptionMarker, isVouched: disk.isVouched},
		addressCheck: addressCheck{host: h, members: log.Members}, proofPages: proofPages{host: h, proofs: log.Proofs},
	}
	r.reporter = witness.NewReporter(r.witnessGroups)
	r.resume = witness.NewResumeDetector(r.reporter, r.reports)
	r.incarnation = incarnation{host: h, disk: r.disk, reports: r.reports, reporter: r.reporter, earlyProgress: disk.earlyProgress}
	r.resetRun(0) // A start that fails has a status too.
	h.Vector, h.RestoreID, h.FirstStartID = &r.disk.state.Fenced, &r.disk.state.RestoreID, &r.disk.state.FirstStartID
	return r
}

// Start begins the first recovery. mayLackRecords means that the store is empty, or that a salvage could not name its losses.
func (r *Recovery) Start(records Records, mayLackRecords bool) {
	r.records = records
	if r.disk.attachRecords(records, mayLackRecords); r.host.Err() == nil {
		r.disk.loadEarlierReports(r.reports)
		r.restartRecovery()
	}
}

// IsComplete reports whether the node is active, and no restore keeps it from serving.
func (r *Recovery) IsComplete() bool {
	return r.host.IsActiveOwner() && !r.host.IsRestorePending() && !r.disk.hasMissedRestore()
}

// IsBusy reports whether a recovery is running, whose resends need frequent ticks.
func (r *Recovery) IsBusy() bool { return r.disk.state.Recovering }

// IsFencing reports whether the running recovery has chosen its peers.
func (r *Recovery) IsFencing() bool { return r.run.fencing.isStarted }

// IsKnownStale reports whether the node recovers on a disk that lacks writes which it has acknowledged, and that no repair can supply.
func (r *Recovery) IsKnownStale() bool { return r.disk.state.KnownStale }

// GetProgress returns the last incarnation that was active on the disk and, during a recovery, the position at which it stopped.
func (r *Recovery) GetProgress() wire.Progress { return r.disk.state.Progress }

// GetIncarnation returns the incarnation that is active, or that the recovery has chosen.
func (r *Recovery) GetIncarnation() quorum.Incarnation { return r.incarnation.number }

// ListStarted returns the incarnations that the disk has chosen since it was last active, oldest first.
func (r *Recovery) ListStarted() []quorum.Incarnation { return r.disk.state.Started }

// ListObservations returns the highest report that each node has sent to this process, in the order of the nodes.
func (r *Recovery) ListObservations() []wire.Observation { return r.reports.ListObservations() }

// Handle processes a message of this package's protocols and ignores any other.
func (r *Recovery) Handle(from host.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Report:
		r.handleReport(from, m)
	case *wire.WitnessQuery:
		r.handleWitnessQuery(from, m)
	case *wire.WitnessReply:
		r.handleWitnessReply(from, m)
	case *wire.Reserve, *wire.ReserveReply, *wire.Fence, *wire.FenceReply, *wire.Superseded, *wire.AddressProbe, *wire.AddressInUse:
		if r.host.Layout.Group(from.Node) == r.host.Group {
			r.handleGroupMessage(from, r.host.Layout.Slot(from.Node), message)
		}
	}
}

func (r *Recovery) handleGroupMessage(from host.Peer, slot int, message wire.Message) {
	switch m := message.(type) {
	case *wire.Reserve:
		r.handleReserve(from, slot, m)
	case *wire.ReserveReply:
		r.handleReserveReply(slot, m)
	case *wire.Fence:
		r.handleFence(from, slot, m)
	case *wire.FenceReply:
		r.handleFenceReply(slot, m)
	case *wire.Superseded:
		r.handleSuperseded(from, m)
	case *wire.AddressProbe:
		r.addressCheck.handleAddressProbe(from, m, r.records.GetBoot())
	case *wire.AddressInUse:
		r.addressCheck.handleAddressInUse(from, m, r.records.GetBoot())
	}
}

// Flush acts on everything that changed in a batch of events.
func (r *Recovery) Flush() {
	r.checkRegistryLog()
	r.checkGrowth()
	if r.disk.state.Recovering {
		r.driveRecovery()
	}
}

// Tick handles timeouts and periodic work.
func (r *Recovery) Tick() {
	r.proofPages.expireLists()
	r.sendReports()
	r.addressCheck.probeOwnAddress(r.records.GetBoot(), r.IsBusy() && !r.IsFencing())
}
