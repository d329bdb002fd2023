package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// machine is what surrounds a data directory. It implements host.Machine.
type machine struct {
	// anchors has every value that the anchor had, oldest first.
	anchors                      []wire.Progress
	generation, disruptionMarker uint64
	// markers are set by a scenario, and last until the next write of the anchor.
	markers []wire.Progress
}

func (m *machine) getAnchor() wire.Progress {
	if len(m.anchors) == 0 {
		return wire.Progress{}
	}
	return m.anchors[len(m.anchors)-1]
}

func (m *machine) ReadAnchor() (wire.Progress, error) { return m.getAnchor(), nil }

func (m *machine) ListMarkers() []wire.Progress { return m.markers }

func (m *machine) ListEarlierAnchors() []wire.Progress {
	return wire.MergeEnds(host.MaxStopCount, slices.Clone(m.anchors))
}

func (m *machine) WriteAnchor(progress wire.Progress) error {
	if progress.IsBefore(m.getAnchor()) {
		reportViolation("the anchor", "lowered from %+v to %+v", m.getAnchor(), progress)
	}
	m.anchors, m.markers = append(m.anchors, progress), nil
	return nil
}

func (m *machine) GetGeneration() uint64 { return m.generation }

func (m *machine) GetDisruptionMarker() uint64 { return m.disruptionMarker }

// revertAnchor keeps the first count values.
func (m *machine) revertAnchor(count int) { m.anchors = slices.Clip(m.anchors[:count]) }

// replaceData is replaceDisk on the same machine, so the anchor stays.
func (n *node) replaceData(content image) {
	kept := n.disks[0].machine
	if n.current != nil {
		kept = n.current.machine
	}
	n.replaceDisk(content)
	n.disks[0].machine = kept
}
