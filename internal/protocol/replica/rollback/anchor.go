package rollback

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// anchor is a copy of the node's progress outside the store, which a rollback of the store alone
// leaves in place. It follows each sync and precedes its acknowledgements. It is therefore never
// ahead of an intact disk, and never behind an acknowledgement unless the machine lost power.
type anchor struct {
	host *host.Host
	// highest is the highest value that this process has read at its start or written.
	highest wire.Progress
	// activation has the end of the record that made an incarnation active. Before that
	// is durable, the disk still names the previous incarnation.
	activation wire.Progress
}

func loadAnchor(h *host.Host) anchor {
	a := anchor{host: h}
	a.highest = a.readProgress()
	return a
}

func (a *anchor) readProgress() wire.Progress {
	progress, err := a.host.GetMachine().ReadAnchor()
	if err != nil {
		a.host.Fail(fmt.Errorf("read the anchor: %w", err))
	}
	return progress
}

func (a *anchor) raiseProgress(progress wire.Progress) {
	h := a.host
	if h.Err() != nil || h.IsStopping() || progress.Incarnation == 0 || !a.highest.IsBefore(progress) {
		return
	}
	a.highest = progress
	if err := h.GetMachine().WriteAnchor(progress); err != nil {
		h.Fail(fmt.Errorf("write the anchor: %w", err))
	}
}

func (a *anchor) recordActivation(incarnation quorum.Incarnation) {
	if a.host.IsActive() && a.activation.Incarnation != incarnation {
		a.activation = wire.Progress{Incarnation: incarnation, Position: a.host.GetProgressEnd()}
	}
}

func (a *anchor) handleDurable(end storage.Position) {
	if a.host.IsActive() && end >= a.activation.Position {
		a.raiseProgress(wire.Progress{Incarnation: a.activation.Incarnation, Position: min(end, a.host.GetProgressEnd())})
	}
}
