package eventloop

import "github.com/wilhaven/qcmesh/internal/protocol/wire"

// These implement host.AnchorFile until the protocol uses host.Machine.

func (m *machine) ReadAnchor() (wire.Progress, error)  { return wire.Progress{}, nil }
func (m *machine) ListMarkers() []wire.Progress        { return nil }
func (m *machine) ListEarlierAnchors() []wire.Progress { return nil }
func (m *machine) WriteAnchor(wire.Progress) error     { return m.ReleaseAnchor() }
func (m *machine) GetGeneration() uint64               { return 0 }
