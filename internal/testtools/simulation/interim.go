package simulation

import "github.com/wilhaven/qcmesh/internal/storage"

// ListInterimValues implements host.Machine.
func (p *process) ListInterimValues(storage.Key) (values [][]byte, isComplete bool) { return nil, true }
