package recovery

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const earlierValueVersion = 1

var (
	earlierStateKey  = storage.Key{Space: host.SpaceReplica}
	earlierStartsKey = storage.Key{Space: host.SpaceReplica, Round: 8}
	earlierStopsKey  = storage.Key{Space: host.SpaceReplica, Round: 4}
)

// earlierState is the state in the format of the releases that kept their anchor in anchor.bin.
type earlierState struct {
	state
	observations []wire.Observation
	boots        []wire.Cursor
	cursors      [topology.MaxReplicas]wire.Cursor
}

func (s *earlierState) Code(c *codec.Coder) {
	s.Fenced.Code(c)
	s.Reserved.Code(c)
	codec.Slice(c, &s.observations, (*wire.Observation).Code)
	codec.Uint(c, &s.RestoreID)
	s.Progress.Code(c)
	c.Bool(&s.Recovering)
	c.Bool(&s.KnownStale)
	c.Bool(new(bool)) // The first release set it to disable a superseded disk.
	codec.Slice(c, &s.boots, (*wire.Cursor).Code)
	for slot := range s.cursors {
		s.cursors[slot].Code(c)
	}
}

// earlierStops has the ends of the incarnations that ran on the disk, or whose writes a recovery has copied to it.
type earlierStops []wire.Progress

func (s *earlierStops) Code(c *codec.Coder) {
	codec.Version(c, earlierValueVersion)
	var base wire.Progress // The anchor at a refill or restore.
	base.Code(c)
	codec.Slice(c, (*[]wire.Progress)(s), (*wire.Progress).Code)
	if base.Incarnation != 0 {
		*s = slices.Insert(*s, 0, base)
	}
}

// earlierStarts has the incarnations that interrupted recoveries have chosen since incarnation was active.
type earlierStarts struct {
	incarnation quorum.Incarnation
	successors  []quorum.Incarnation
}

func (s *earlierStarts) Code(c *codec.Coder) {
	codec.Version(c, earlierValueVersion)
	s.incarnation.Code(c)
	new(registry.Checkpoint).Code(c)
	codec.Uint(c, new(int))
	codec.Slice(c, &s.successors, (*quorum.Incarnation).Code)
}

// upgradeState converts the state of an earlier release, if the store has one, and compares it with the values of anchor.bin.
// The disk still needs a statement, because no declaration covers that file.
func (d *Disk) upgradeState(h *host.Host, anchored []wire.Progress) {
	var earlier earlierState
	earlier.IsUpgrading = h.Load(earlierStateKey, &earlier)
	var stops earlierStops
	if !h.Load(earlierStopsKey, &stops) {
		// The first release kept its last start's anchor only among the observations. A refill or restore has covered it.
		for _, observation := range earlier.observations {
			if observation.Node == h.ID && observation.Progress.Incarnation < earlier.Progress.Incarnation {
				stops = append(stops, observation.Progress)
			}
		}
	}
	s := &d.state
	*s, d.EarlierBoots, d.EarlierCursors = earlier.state, earlier.boots, earlier.cursors
	s.lacksFirstStartID = true
	// The first release's incarnations did not exceed the IDs of its restores.
	s.OrderID = h.Registry.Groups.GetRestoreID(h.Group)
	if d.WasActive = s.recordStop(h); !d.WasActive {
		var interrupted earlierStarts
		if h.Load(earlierStartsKey, &interrupted) && interrupted.incarnation == s.Progress.Incarnation {
			s.Started = interrupted.successors
		}
		if !slices.Contains(s.Started, s.Reserved[h.Slot]) {
			s.Started = append(s.Started, s.Reserved[h.Slot])
		}
	}
	if index := slices.IndexFunc(stops, func(stop wire.Progress) bool { return stop.Incarnation == s.Progress.Incarnation }); index >= 0 && d.WasActive {
		s.Progress = stops[index] // A start has failed after this write.
	}
	stops = append(stops, s.Progress)
	for _, progress := range anchored {
		s.Reserved[h.Slot] = max(s.Reserved[h.Slot], progress.Incarnation)
		if s.Progress.IsBefore(progress) || !stops.coversProgress(progress) && !hasLoggedStopAfter(h, progress) {
			h.Logger.Warn("the disk is stale: it has not passed a value of anchor.bin", "disk", s.Progress, "anchor", progress)
			s.markRolledBack()
		}
	}
}

// upgradeFirstStartID keeps the reserved ID for a disk of an earlier release only if that may have voted. Any other may be of
// a group that was installed again with that release. It gets an ID of its own, so that its group begins a new first start.
func (s *state) upgradeFirstStartID(h *host.Host) {
	if !s.lacksFirstStartID || s.Progress.Incarnation == 0 || s.RestoreID != 0 || witness.HasLoggedHistory(h, h.Group) {
		return
	}
	// The registry omits withheld entries, and those that follow a damaged one.
	hasLaterEntry := h.Get(storage.Key{Space: host.SpaceRegistryLog, Round: h.Registry.Size()}) != nil
	if !hasLaterEntry && h.Store.GetOrigin() != storage.OriginSalvaged {
		s.FirstStartID = max(registry.FirstStartID(h.Random.Uint64()), registry.ReservedFirstStartID+1)
	}
}

// loadEarlierReports lets the reports that an earlier release has stored count once more, in the start that upgrades their disk.
func (d *ownDisk) loadEarlierReports(reports *witness.Reports) {
	h := d.host
	var earlier earlierState
	if !d.state.IsUpgrading || d.state.KnownStale || !h.Load(earlierStateKey, &earlier) {
		return
	}
	for _, observation := range earlier.observations {
		if observation.Node != h.ID {
			reports.AddStored(observation)
		}
	}
	if own := d.log.Members.GetAddressBook().Find(h.ID); own != nil {
		retired := own.MinProgress
		reports.AddKnown(h.Slot, wire.Progress{Incarnation: quorum.Incarnation(retired.Incarnation), Position: storage.Position(retired.Position)})
	}
}

// coversProgress is false for a backup that was booted in isolation: it lacks the incarnation, or left it at an earlier position.
func (s *earlierStops) coversProgress(progress wire.Progress) bool {
	return progress.Incarnation == 0 || slices.ContainsFunc(*s, func(end wire.Progress) bool {
		return end.Incarnation == progress.Incarnation && end.Position >= progress.Position
	})
}

// hasLoggedStopAfter reports whether the log shows that progress's incarnation stopped at or after progress.
// That covers a start of the first release, which lists no stops but saves the state when it begins to recover.
// A scan fails if progress.Position is not from this log, so an error means false.
func hasLoggedStopAfter(h *host.Host, progress wire.Progress) bool {
	var summaries []storage.Summary
	for next, end := progress.Position, h.GetDurableEnd(); next < end; {
		var err error
		if summaries, next, err = h.Store.ScanSummaries(summaries, next, end, stopScanPageSize); err != nil {
			return false
		}
		for _, summary := range summaries {
			if summary.Key != earlierStateKey {
				continue
			}
			var logged earlierState
			var decodeErr error
			err := h.Store.ReadRecords([]storage.Position{summary.Position}, func(_ storage.Key, value []byte) { decodeErr = codec.Decode(value, &logged) })
			if err != nil || decodeErr != nil || logged.KnownStale || logged.Progress.Incarnation != progress.Incarnation {
				return false
			}
			if logged.Recovering {
				return logged.Progress.Position >= progress.Position
			}
		}
	}
	return false
}
