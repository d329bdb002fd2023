// Package recovery decides when a verifier may count in its group's majorities. It has three jobs:
//
//   - Recover at every start: reserve and fence a new incarnation, and have enough trusted peers copied
//     (attempt.go, reserve.go, peerset.go, loss.go, proofpages.go, acceptor.go, restore.go), and let the node vote during a long copy (earlyvotes.go).
//   - Decide whether the disk is trusted: by its anchor (disk.go, memoryanchor.go, upgrade.go), by statements and fences (trust.go,
//     firststart.go), by witnesses' reports (witness.go, witnessquery.go, earlyreports.go), and after a pause (disruption.go).
//   - Stop a process that is not its node's current one (fenced.go, stray.go, adoption.go).
//
// It is the only writer of Host.Active, Host.Vector and Host.RestoreID, apart from a failure of the host.
package recovery

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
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

// Recovery is the state machine.
type Recovery struct {
	host    *host.Host
	log     *registrylog.Log
	records Records
	state   state
	// isVouched means that the disk needs no declaration: since its last pause, this process has
	// been active, has received a statement, or has found that its group starts for the first time. It outlasts a reopening of the store.
	isVouched bool
	// isAnchorReleased and isReleasingAnchor describe the call of Machine.ReleaseAnchor.
	isAnchorReleased, isReleasingAnchor bool
	// base is the wire.OwnerState.Base of the active node.
	base          wire.Progress
	earlyProgress earlyProgress

	run          run
	reporter     reporter
	witness      witnessState
	resume       resumeDetector
	addressCheck addressCheck
	proofLists   [topology.MaxReplicas]proofList
}

// New returns the Recovery of disk, which does nothing until Start.
func New(h *host.Host, log *registrylog.Log, disk *Disk) *Recovery {
	r := &Recovery{host: h, log: log, state: disk.state, earlyProgress: disk.earlyProgress, isVouched: disk.isVouched}
	r.resume.disruptionMarker = disk.disruptionMarker
	r.witness.received = make(map[topology.NodeID]wire.Progress)
	h.Vector, h.RestoreID = &r.state.Fenced, &r.state.RestoreID
	return r
}

// Start begins the first recovery. mayLackRecords means that the store is empty, or that a salvage could not name its losses.
func (r *Recovery) Start(records Records, mayLackRecords bool) {
	s := &r.state
	r.records = records
	if r.host.Err() != nil {
		return // The state may be incomplete, so it says nothing about the disk.
	}
	if s.KnownStale = s.KnownStale || mayLackRecords; s.KnownStale {
		// This disk's restore order may have been abandoned. If the group has used it, so has a disk that is not stale.
		s.RestoreID = 0
	}
	r.loadEarlierReports()
	r.restartRecovery()
}

func (r *Recovery) saveState() { r.host.Put(stateKey, 0, &r.state) }

// IsComplete reports whether the node is active, and no restore keeps it from serving.
func (r *Recovery) IsComplete() bool {
	return r.host.Active && !r.host.IsRestorePending() && !r.hasMissedRestore()
}

// IsBusy reports whether a recovery is running, whose resends need frequent ticks.
func (r *Recovery) IsBusy() bool { return r.state.Recovering }

// IsFencing reports whether the running recovery has chosen its peers.
func (r *Recovery) IsFencing() bool { return r.run.isFencing }

// IsKnownStale reports whether the node recovers on a disk that lacks writes which it has acknowledged, and that no repair can supply.
func (r *Recovery) IsKnownStale() bool { return r.state.KnownStale }

// GetProgress returns the last incarnation that was active on the disk and, during a recovery, the position at which it stopped.
func (r *Recovery) GetProgress() wire.Progress { return r.state.Progress }

// GetIncarnation returns the incarnation that is active, or that the recovery has chosen.
func (r *Recovery) GetIncarnation() quorum.Incarnation { return r.run.incarnation }

// ListStarted returns the incarnations that the disk has chosen since it was last active, oldest first.
func (r *Recovery) ListStarted() []quorum.Incarnation { return r.state.Started }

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
		r.handleAddressProbe(from, m)
	case *wire.AddressInUse:
		r.handleAddressInUse(from, m)
	}
}

// Flush acts on everything that changed in a batch of events.
func (r *Recovery) Flush() {
	r.checkRegistryLog()
	r.checkGrowth()
	if r.state.Recovering {
		r.driveRecovery()
	}
}

// Tick handles timeouts and periodic work.
func (r *Recovery) Tick() {
	r.expireProofLists()
	r.sendReports()
	r.probeOwnAddress()
}
