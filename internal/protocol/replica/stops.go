package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const stopsVersion = 1

var stopsKey = storage.Key{Space: host.SpaceReplica, Round: 4}

// stopList says how far each earlier incarnation got on this disk, and so which anchors the disk covers.
// It is never joined with a peer's, because the peers of a backup that is booted in isolation are copies too.
// The random half of an incarnation identifies it. Its counter proves nothing, because such a copy counts alike.
type stopList struct {
	// ends has the last host.MaxStopCount incarnations that ran on this disk, or whose writes a recovery has copied to it.
	ends []wire.Progress
}

func (s *stopList) Code(c *codec.Coder) {
	codeVersion(c, stopsVersion)
	var base wire.Progress // Earlier releases stored here the anchor of a refill or restore.
	base.Code(c)
	codec.Slice(c, &s.ends, (*wire.Progress).Code)
	if base.Incarnation != 0 {
		s.ends = slices.Insert(s.ends, 0, base)
	}
}

// addEnd keeps the first end of an incarnation, because a start that fails also extends the log.
func (s *stopList) addEnd(end wire.Progress) {
	if count := len(s.ends); count == 0 || s.ends[count-1].Incarnation != end.Incarnation {
		s.ends = append(s.ends[max(0, count-host.MaxStopCount+1):], end)
	}
}

// coversProgress is false for an incarnation that has left the list, or that precedes the list.
func (s *stopList) coversProgress(progress wire.Progress) bool {
	return progress.Incarnation == 0 || slices.ContainsFunc(s.ends, func(end wire.Progress) bool {
		return end.Incarnation == progress.Incarnation && end.Position >= progress.Position
	})
}

// SaveStop stores where the last incarnation ended. It must be the first write of a start: a
// crash or an error after any other would leave a longer log, which could reach the anchor.
func SaveStop(h *host.Host) {
	var stored state
	var stops stopList
	h.Load(stateKey, &stored)
	if !stored.Recovering {
		stored.Progress.Position = h.GetDurableEnd()
		if damage := h.Store.GetDamage(); damage != nil {
			stored.Progress.Position = damage.End
		}
	}
	if !h.Load(stopsKey, &stops) {
		// The first release kept its last start's anchor only among the observations. A refill or restore has covered it.
		stops.ends = listEarlierObservations(&stored, h.ID)
	}
	stops.addEnd(stored.Progress)
	h.PutUnreported(stopsKey, 0, &stops)
}

func listEarlierObservations(s *state, node topology.NodeID) (earlier []wire.Progress) {
	for _, observation := range s.Observations {
		if observation.Node == node && observation.Progress.Incarnation < s.Progress.Incarnation {
			earlier = append(earlier, observation.Progress)
		}
	}
	return earlier
}

// hasLoggedStopAfter reports whether the log shows that progress's incarnation stopped at or after progress.
// That covers a start of the first release, which lists no stops but saves the state when it begins to recover.
// A scan fails if progress.Position is not from this log, so an error means false.
func (r *Replica) hasLoggedStopAfter(progress wire.Progress) bool {
	store, end := r.host.Store, r.host.GetDurableEnd()
	var summaries []storage.Summary
	for next := progress.Position; next < end; {
		var err error
		if summaries, next, err = store.ScanSummaries(summaries, next, end, stopScanPageSize); err != nil {
			return false
		}
		for _, summary := range summaries {
			if summary.Key != stateKey {
				continue
			}
			var logged state
			var decodeErr error
			err := store.ReadRecords([]storage.Position{summary.Position}, func(_ storage.Key, value []byte) { decodeErr = codec.Decode(value, &logged) })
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

// loadStops returns the position that SaveStop has stored.
func (r *Replica) loadStops() storage.Position {
	if !r.host.Load(stopsKey, &r.stops) {
		return 0 // The host has failed.
	}
	return r.stops.ends[len(r.stops.ends)-1].Position
}

// saveStops runs at the end of a recovery, before the state names the new incarnation.
func (r *Replica) saveStops() {
	s := &r.stops
	s.addEnd(r.state.Progress)
	if r.state.KnownStale {
		known := []wire.Progress{r.anchor.highest, r.getObserved(r.host.ID)}
		s.ends = wire.MergeEnds(host.MaxStopCount, slices.Concat(s.ends, r.anchor.earlierValues, known))
	}
	// The disk now covers every marker. One that cannot be renamed, as in a read-only directory, must not leave the list.
	for _, marker := range r.anchor.markers {
		if recent := (stopList{s.ends[max(0, len(s.ends)-host.MaxStopCount/2):]}); !recent.coversProgress(marker) {
			s.addEnd(marker)
		}
	}
	r.host.PutUnreported(stopsKey, 0, s)
}
