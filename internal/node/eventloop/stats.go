package eventloop

import (
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Stats is a snapshot of the loop's counters.
type Stats struct {
	storage.Stats
	SentMessageCount    uint64
	PeerConnectionCount int
}

// GetStats returns the current counters.
func (l *Loop) GetStats() Stats {
	return Stats{l.published.store.Load().GetStats(), l.network.sentCount.Load(), int(l.network.linkCount.Load())}
}
