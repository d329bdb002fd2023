package precheck

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/signature/batch"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// emptyStore has the methods of host.Store that host.New and NewAuditor call.
type emptyStore struct{ host.Store }

func (emptyStore) Get(storage.Key) ([]byte, error) { return nil, nil }

func (emptyStore) GetEnd() storage.Position { return 0 }

// The record has an authentic signature for an erased epoch of usd, whose ID an epoch of eur now has.
func TestRecordFromBeforeARestoreNamesNoForger(t *testing.T) {
	restoreTime := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		isRestored bool
		markTime   time.Time
		isForger   bool
	}{
		"before the restore":      {isRestored: true, markTime: restoreTime.Add(-time.Minute)},
		"a day after the restore": {isRestored: true, markTime: restoreTime.Add(24 * time.Hour), isForger: true},
		"without a restore":       {markTime: restoreTime.Add(-time.Minute), isForger: true},
	} {
		t.Run(name, func(t *testing.T) {
			log := registrytest.NewLog(t, 1)
			if test.isRestored {
				log.Apply(&registry.Update{Restores: []registry.Restore{{ID: uint64(restoreTime.UnixNano())}}})
			}
			log.Apply(demo.NewCommittee(registrytest.Mesh, "eur").BuildUpdate())
			config := host.Config{Genesis: registry.Genesis{Replicas: 6}, Store: emptyStore{}, Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler)}
			config.Genesis.Anchor.Mesh = registrytest.Mesh
			h := host.New(config, restoreTime)
			h.Registry = log.State
			auditor := NewAuditor(h, batch.NewVerifier(0))

			signed := demo.NewCommittee(registrytest.Mesh, "usd").SignRelease(1, "release", 0, 1)
			stored := record.Stored{IsUnverified: true, Record: record.Record{
				Sets:  []record.StatementSet{{Digest: signed.HeadDigest, Members: bitset.Only(0), Signatures: signed.Signatures[0].Signature[:]}},
				Marks: []record.Mark{{Digest: signed.HeadDigest, Members: bitset.Only(0), UnixMilli: uint64(test.markTime.UnixMilli()), Client: "bank"}},
			}}
			authentic := auditor.Authenticate(storage.Key{Space: log.FindEpoch("eur", 1).ID, Round: 1}, &stored)
			require.Equal(t, "number of authentic marks", len(authentic.Marks), 0)
			require.Equal(t, "whether the client is a forger", auditor.IsForger("bank"), test.isForger)
		})
	}
}
