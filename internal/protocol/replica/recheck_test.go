package replica

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
)

func TestRechecksCauseOneWritePerSupersededEpochAndSecond(t *testing.T) {
	log := registrytest.NewLog(t, 1)
	log.Apply(&registry.Update{
		Lineage:    []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
		Committees: []registry.Committee{{Name: "eur", Epoch: 1, Threshold: 1, Members: []string{"a"}}, {Name: "eur", Epoch: 2, Threshold: 1, Members: []string{"a"}}},
	})
	var recorder recheckRecorder
	for _, step := range []struct {
		epoch                 uint64
		unixMilli, expectedMs int64
	}{{1, 1999, 0}, {2, 5000, 0}, {1, 5000, 6000}, {1, 5999, 0}, {1, 6001, 7000}} {
		stored := record.Record{Marks: []record.Mark{{Members: 1, UnixMilli: 1000}}}
		isChanged := recorder.recordRecheck(log.State, log.FindEpoch("eur", step.epoch), &stored, time.UnixMilli(step.unixMilli))
		if int64(stored.RecheckUnixMilli) != step.expectedMs || isChanged != (step.expectedMs != 0) {
			t.Errorf("%+v: RecheckUnixMilli is %d and isChanged is %t", step, stored.RecheckUnixMilli, isChanged)
		}
	}
}
