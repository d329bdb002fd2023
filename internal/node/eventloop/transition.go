package eventloop

import (
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// These methods stand in until the store has its journal in the anchor directory.

func (h *machineHandle) GetAnchor() host.Anchor {
	return host.Anchor{State: host.AnchorMatched, IsDeclared: h.isDeclared}
}
func (h *machineHandle) ListInterimValues(storage.Key) ([][]byte, bool) { return nil, true }
func (h *machineHandle) HasLaterFrame() (bool, error)                   { return false, nil }
func (h *machineHandle) ReleaseAnchor() error                           { return nil }
