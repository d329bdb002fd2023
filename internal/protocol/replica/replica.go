// Package replica is a verifier's role as one owner of its group's keys: it
// merges statements (merge.go, loader.go), recovers on every start
// (recovery.go), copies records from its peers (copier.go, source.go), and
// detects rollbacks: through witnesses (witness.go, witnessquery.go), through its
// anchor (anchor.go), and of its own memory (resume.go).
package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// maxBootCount bounds the history of starts. A peer whose cursor names an older
// start compares the whole log again.
const maxBootCount = 32

var stateKey = storage.Key{Space: host.SpaceReplica}

// state is a replica's stored metadata. It shares the log with the records, so
// an old disk has cursors that are equally old.
type state struct {
	wire.GroupState
	// Progress is the last incarnation that was active on this disk and, while
	// Recovering, the log position at which it stopped.
	Progress   wire.Progress
	Recovering bool
	KnownStale bool
	// Boots has the log position at each start, oldest first.
	Boots []wire.Cursor
	// Cursors says, by slot, how much of each peer's log has been joined.
	Cursors [topology.MaxReplicas]wire.Cursor
}

func (s *state) Code(c *codec.Coder) {
	s.GroupState.Code(c)
	s.Progress.Code(c)
	c.Bool(&s.Recovering)
	c.Bool(&s.KnownStale)
	c.Bool(new(bool)) // unused: earlier releases set it to disable a superseded disk
	codec.Slice(c, &s.Boots, (*wire.Cursor).Code)
	for slot := range s.Cursors {
		s.Cursors[slot].Code(c)
	}
}

// Replica is the owner-side state machine.
type Replica struct {
	host           *host.Host
	log            *registrylog.Log
	fingerprintKey record.FingerprintKey
	boot           wire.BootID
	state          state
	// hasUnsavedState covers observations and cursors, which are saved lazily.
	hasUnsavedState bool
	// scratch and mergeReply are reused, so that a merge allocates nothing.
	scratch    record.Record
	mergeReply wire.MergeReply

	endorsements endorsementRun
	loader       loader
	recovery     recovery
	sources      [topology.MaxReplicas]source
	reporter     reporter
	anchor       anchorState
	resume       resumeDetector
	addressCheck addressCheck
	// By slot, how many of a peer's copy requests are being read from disk.
	servedScanCounts, servedFetchCounts [topology.MaxReplicas]int
	// sentSummaries has, by slot, a buffer that belongs to the scan being served.
	sentSummaries [topology.MaxReplicas][]storage.Summary
}

// New loads the replica's state and starts recovery. An error stops the host.
func New(h *host.Host, log *registrylog.Log, fingerprintKey record.FingerprintKey) *Replica {
	r := &Replica{host: h, log: log, fingerprintKey: fingerprintKey, boot: wire.BootID(h.Random.Uint64() | 1)}
	s := &r.state
	h.Load(stateKey, s)
	h.Vector, h.RestoreID = &s.Fenced, &s.RestoreID
	start := h.GetDurableEnd()
	if !s.Recovering {
		s.Recovering, s.Progress.Position = true, start
	}
	if h.Store.GetOrigin() != storage.OriginFormatted {
		// Records may be missing anywhere, so no cursor into or out of this log holds.
		s.KnownStale, s.Boots = true, nil
		clear(s.Cursors[:])
	}
	s.Boots = append(s.Boots[max(0, len(s.Boots)-maxBootCount+1):], wire.Cursor{Boot: r.boot, Position: start})
	r.resume.generation = h.Machine.GetGeneration()
	r.loadAnchor()
	r.startAttempt()
	if h.Err() == nil {
		h.Store.ClearOrigin()
	}
	return r
}

func (r *Replica) saveState() {
	r.hasUnsavedState = false
	r.host.Put(stateKey, 0, &r.state)
}

// IsServing reports whether the node may merge and read records.
func (r *Replica) IsServing() bool {
	return r.host.Active && r.log.GetSplitView() == nil && !r.isRestoreUnsealed()
}

// Handle processes a message of this package's protocols and ignores any other.
func (r *Replica) Handle(from host.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Read:
		r.handleRead(from, m)
	case *wire.Report:
		r.handleReport(from, m)
	case *wire.WitnessQuery:
		r.handleWitnessQuery(from, m)
	case *wire.WitnessReply:
		r.handleWitnessReply(from, m)
	default:
		if r.host.Layout.Group(from.Node) == r.host.Group {
			r.handleGroupMessage(from, r.host.Layout.Slot(from.Node), message)
		}
	}
}

func (r *Replica) handleGroupMessage(from host.Peer, slot int, message wire.Message) {
	switch m := message.(type) {
	case *wire.Merge:
		r.handleMerge(from, m)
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
	case *wire.Scan:
		r.handleScan(from, slot, m)
	case *wire.ScanReply:
		r.handleScanReply(slot, m)
	case *wire.Fetch:
		r.handleFetch(from, slot, m)
	case *wire.FetchReply:
		r.handleFetchReply(slot, m)
	}
}

// Flush acts on everything that changed in a batch of events.
func (r *Replica) Flush() {
	r.sendEndorsements()
	r.startLoads()
	r.driveCopies()
	if r.state.Recovering {
		r.driveRecovery()
		r.recordActivation()
	}
}

// Tick handles timeouts and periodic work.
func (r *Replica) Tick() {
	r.expireCopies()
	r.sendReports()
	r.probeOwnAddress()
}

// IsBusy reports whether a short timeout is running.
func (r *Replica) IsBusy() bool { return r.state.Recovering }

// Status describes a replica to operators.
type Status struct {
	// WaitingFor is empty if the node is serving.
	WaitingFor string
	// NeedsRestore is set if the node waits for `qcmesh restore` to begin or finish.
	NeedsRestore bool
	Incarnation  quorum.Incarnation
	Boot         wire.BootID
	KnownStale   bool
	RestoreID    uint64
}

// GetStatus returns the replica's current status.
func (r *Replica) GetStatus() Status {
	status := Status{Incarnation: r.recovery.incarnation, Boot: r.boot, KnownStale: r.state.KnownStale, RestoreID: r.state.RestoreID}
	switch {
	case r.log.GetSplitView() != nil:
		status.WaitingFor = "an operator, because of a " + r.log.GetSplitView().Error()
	case r.state.Recovering:
		status.WaitingFor, status.NeedsRestore = r.describeRecovery()
	case r.isRestoreUnsealed():
		status.WaitingFor, status.NeedsRestore = "`qcmesh restore` to finish sealing the group's committee epochs", true
	}
	return status
}
