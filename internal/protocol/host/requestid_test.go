package host

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func TestRevertedHostRepeatsNoIDForAnotherRequest(t *testing.T) {
	snapshot := Host{Now: time.Unix(1, 0)}
	names := make(map[wire.RequestID]string)
	for name, createID := range map[string]func(*Host) wire.RequestID{
		"the first request": (*Host).NewRequestID,
		"a second request":  func(h *Host) wire.RequestID { h.NewRequestID(); return h.NewRequestID() },
		"a later request":   func(h *Host) wire.RequestID { h.Now = h.Now.Add(1); return h.NewRequestID() },
		"another epoch":     func(h *Host) wire.RequestID { return h.NewRecordRequestID(storage.Key{Space: 1}, certificate.Digest{}) },
		"another round":     func(h *Host) wire.RequestID { return h.NewRecordRequestID(storage.Key{Round: 1}, certificate.Digest{}) },
		"another digest":    func(h *Host) wire.RequestID { return h.NewRecordRequestID(storage.Key{}, certificate.Digest{31: 1}) },
		"other signers":     func(h *Host) wire.RequestID { return h.NewRecordRequestID(storage.Key{}, certificate.Digest{}, 1) },
	} {
		id := createID(new(snapshot))
		if other, isUsed := names[id]; isUsed {
			t.Errorf("%s and %s both have the ID %d", name, other, id)
		}
		names[id] = name
	}
}
