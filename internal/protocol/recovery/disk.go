package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// stateVersion 2 adds FirstStartID and WasPaused.
const stateVersion = 2

// Rounds 0, 1, 4, 5 and 16 of the space have values of earlier releases.
var stateKey = host.RecoveryStateKey

// state is what a Recovery stores.
type state struct {
	wire.GroupState
	// Progress is the last incarnation that was active on this disk and, while
	// Recovering, the log position at which it stopped.
	Progress   wire.Progress
	Recovering bool
	distrust
	// WasDeclared means that the anchor was declared when the disk was last active.
	WasDeclared bool
	// Started has the incarnations that this disk has chosen since it was last active.
	Started []quorum.Incarnation
	// OrderID is the latest restore order that named a process on this disk.
	OrderID uint64
	// FirstStartID is that of the last recovery or restore order.
	FirstStartID registry.FirstStartID
	// lacksFirstStartID means that the state was read in a format without one. It is not stored.
	lacksFirstStartID bool
}

// distrust ends only with a completed recovery.
type distrust struct {
	// IsReplaced implies KnownStale. See quorum.Trust.
	KnownStale, IsReplaced bool
	// NeedsStatement means that no declaration vouches for the disk.
	NeedsStatement bool
	// IsUpgrading means that an earlier release was the last to be active on the disk.
	IsUpgrading bool
	// WasPaused means that a process on the disk may have been resumed from a snapshot of its whole machine.
	WasPaused bool
}

func (s *state) Code(c *codec.Coder) {
	version := stateVersion
	if codec.Uint(c, &version); version < 1 || version > stateVersion {
		c.Fail("the value has format version %d, this release reads versions 1 to %d", version, stateVersion)
	}
	s.GroupState.Code(c)
	s.Progress.Code(c)
	for _, flag := range [...]*bool{&s.Recovering, &s.KnownStale, &s.IsReplaced, &s.NeedsStatement, &s.IsUpgrading, &s.WasDeclared} {
		c.Bool(flag)
	}
	codec.Slice(c, &s.Started, (*quorum.Incarnation).Code)
	codec.Uint(c, &s.OrderID)
	if version >= 2 {
		s.FirstStartID.Code(c)
		c.Bool(&s.WasPaused)
	} else {
		s.lacksFirstStartID = true
	}
}

// Disk is the result of JudgeDisk.
type Disk struct {
	state         state
	earlyProgress earlyProgress
	// disruptionMarker is the machine's after the store was opened.
	disruptionMarker uint64
	// isVouched means that the process's MemoryAnchor vouches for the disk.
	isVouched bool
	// WasActive means that no recovery has begun on the disk since it was last active.
	WasActive bool
	// EarlierBoots and EarlierCursors are those that an earlier release has kept in its state, if this start converts that.
	EarlierBoots   []wire.Cursor
	EarlierCursors [topology.MaxReplicas]wire.Cursor
}

// JudgeDisk stores where the last incarnation ended, and what the anchor says about the store. It must make the first write of
// a start: after a crash, any other would leave a longer log, which matches a new journal. An error stops the host.
func JudgeDisk(h *host.Host, memory MemoryAnchor) *Disk {
	disk, anchor := &Disk{disruptionMarker: h.Machine.GetDisruptionMarker()}, h.Machine.GetAnchor()
	s := &disk.state
	if h.Load(stateKey, s) {
		// A crash may have split the first commit of a start.
		disk.WasActive = s.recordStop(h) || len(s.Started) == 0 && !s.IsUpgrading
	} else {
		disk.upgradeState(h, anchor.EarlierProgress)
	}
	s.upgradeFirstStartID(h)
	s.joinInterimStates(h)
	switch isNew := s.Progress.Incarnation == 0 && h.Store.GetOrigin() == storage.OriginFormatted && !anchor.WasReleased; {
	case anchor.State == host.AnchorMismatched:
		h.Logger.Warn("the disk is stale: the data directory does not match the journal", "disk", s.Progress)
		s.markRolledBack()
	case anchor.State == host.AnchorMissing && !isNew:
		h.Logger.Warn("the disk is stale: the anchor directory has no journal", "disk", s.Progress)
		s.markRolledBack()
		s.IsReplaced = true
	case anchor.State == host.AnchorCopied || !anchor.IsDeclared || !s.WasDeclared:
		s.NeedsStatement = true
	}
	disk.isVouched = anchor.State == host.AnchorMatched && disk.disruptionMarker == memory.disruptionMarker && memory.matchesDisk(s, getOpenedEnd(h))
	s.WasPaused = s.WasPaused || memory.wasPaused || memory.incarnations != nil && disk.disruptionMarker != memory.disruptionMarker
	// Only a recovering disk gets this write, and its state already has the end of the last active incarnation.
	h.Load(earlyProgressKey, &disk.earlyProgress)
	disk.earlyProgress.recordStop(h, s.Progress.Incarnation, getOpenedEnd(h))
	h.PutUnreported(stateKey, 0, s)
	return disk
}

// recordStop keeps the first end of an incarnation, because a start that fails also extends the log.
func (s *state) recordStop(h *host.Host) (wasActive bool) {
	if s.Recovering {
		return false
	}
	s.Recovering, s.Progress.Position = true, getOpenedEnd(h)
	return true
}

// getOpenedEnd returns where the log ended before this start, and before any salvage.
func getOpenedEnd(h *host.Host) storage.Position {
	if damage := h.Store.GetDamage(); damage != nil {
		return damage.End
	}
	return h.GetDurableEnd()
}

// joinInterimStates takes the fences and reservations that the node has acknowledged on other data directories.
// Its own fences there stay foreign, because they may hide an earlier one that is.
func (s *state) joinInterimStates(h *host.Host) {
	values, isComplete := h.Machine.ListInterimValues(stateKey)
	for _, value := range values {
		var interim state
		h.Decode(stateKey, value, &interim)
		interim.Fenced[h.Slot] = 0
		s.Fenced.Join(&interim.Fenced)
		s.Reserved.Join(&interim.Reserved)
	}
	if !isComplete {
		h.Logger.Warn("the disk is stale: the journal of a start on another data directory has lost the fences that the node acknowledged")
	}
	s.KnownStale = s.KnownStale || !isComplete
}

// markRolledBack also forgets the disk's fences, as an older backup would have. This one may have been booted in
// isolation, and its fences would then make each intact disk of the group, this node's included, count as replaced.
func (s *state) markRolledBack() { s.KnownStale, s.Fenced = true, quorum.Vector{} }
