package recovery

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// MemoryAnchor is what a process remembers of a vouched disk while it reopens its store, as after a write to a full
// disk. It vouches for that disk as a declared journal does, because memory is not rolled back without a disruption.
// The zero value vouches for nothing.
type MemoryAnchor struct {
	// wasPaused is that of the state of a disk for which it does not vouch. The store may have failed before that was durable.
	wasPaused        bool
	disruptionMarker uint64
	// durableEnd covers every write that the process has acknowledged.
	durableEnd storage.Position
	// incarnations has the disk's last active one and those since. The last ones may not have become durable.
	incarnations []quorum.Incarnation
}

// GetMemoryAnchor returns the argument of JudgeDisk for the next start within this process. The host must have failed.
func (r *Recovery) GetMemoryAnchor() MemoryAnchor { return r.disk.getMemoryAnchor() }

func (d *ownDisk) getMemoryAnchor() MemoryAnchor {
	if !d.isVouched || d.state.KnownStale || d.IsNew() {
		return MemoryAnchor{wasPaused: d.state.WasPaused}
	}
	return MemoryAnchor{
		disruptionMarker: d.disruptionMarker, durableEnd: d.host.GetDurableEnd(),
		incarnations: append(slices.Clone(d.state.Started), d.state.Progress.Incarnation),
	}
}

// matchesDisk reports whether a disk with s and end has all that the process has acknowledged. A snapshot
// that was mounted meanwhile is shorter or, if another process has extended it, has that one's incarnation.
func (a *MemoryAnchor) matchesDisk(s *state, end storage.Position) bool {
	latest := s.Progress.Incarnation
	if len(s.Started) > 0 {
		latest = s.Started[len(s.Started)-1]
	}
	return s.Progress.Incarnation != 0 && end >= a.durableEnd && slices.Contains(a.incarnations, latest)
}
