package replica

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func buildLogWithTwoEpochs(t *testing.T) *registrytest.Log {
	log := registrytest.NewLog(t, 1)
	log.Apply(&registry.Update{
		Lineage:    []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
		Committees: []registry.Committee{{Name: "eur", Epoch: 1, Threshold: 1, Members: []string{"a"}}, {Name: "eur", Epoch: 2, Threshold: 1, Members: []string{"a"}}},
	})
	return log
}

func TestRechecksCauseOneWritePerEpochAndSecond(t *testing.T) {
	log := buildLogWithTwoEpochs(t)
	var recorder recheckRecorder
	for _, step := range []struct {
		epoch                 uint64
		unixMilli, expectedMs int64
	}{{1, 1999, 0}, {2, 5000, 6000}, {1, 5000, 6000}, {1, 5999, 0}, {2, 5999, 0}, {1, 6001, 7000}} {
		stored := record.Record{Marks: []record.Mark{{Members: 1, UnixMilli: 1000}}}
		isChanged := recorder.recordRecheck(log.FindEpoch("eur", step.epoch), &stored, time.UnixMilli(step.unixMilli))
		if int64(stored.RecheckUnixMilli) != step.expectedMs || isChanged != (step.expectedMs != 0) {
			t.Errorf("%+v: RecheckUnixMilli is %d and isChanged is %t", step, stored.RecheckUnixMilli, isChanged)
		}
	}
}

func TestRecheckWritesAreLimitedPerNode(t *testing.T) {
	const epochCount, secondCount = 1000, 10
	log, writeCount := buildLogWithTwoEpochs(t), 0
	var recorder recheckRecorder
	records := make([]record.Record, epochCount)
	for second := range int64(secondCount) {
		now := time.Unix(100+10*second, 0)
		for id := range records {
			epoch := *log.FindEpoch("eur", 1)
			epoch.ID = uint32(id)
			if recorder.recordRecheck(&epoch, &records[id], now) {
				writeCount++
			}
			require.Equal(t, "a recorded time after the re-check", records[id].RecheckUnixMilli > uint64(now.UnixMilli()), true)
		}
	}
	require.Equal(t, "write count", writeCount, epochCount+(secondCount-1)*maxPreciseRecheckCount)
}

func TestRechecksOfManyOldKeysAreRarelyWritten(t *testing.T) {
	const epochCount, rechecksPerSecond, hourCount = 20_000, 30, 6
	epoch, writeCount := *buildLogWithTwoEpochs(t).FindEpoch("eur", 1), 0
	var recorder recheckRecorder
	lastUses := make([]uint64, epochCount)
	for index := range hourCount * 3600 * rechecksPerSecond {
		var stored record.Record
		now := time.Unix(int64(86400+index/rechecksPerSecond), 0)
		if epoch.ID = uint32(index % epochCount); recorder.recordRecheck(&epoch, &stored, now) {
			writeCount++
		}
		lastUses[epoch.ID] = max(lastUses[epoch.ID], stored.RecheckUnixMilli)
		if lead := time.UnixMilli(int64(lastUses[epoch.ID])).Sub(now); lead <= 0 || lead > 24*time.Hour {
			t.Fatalf("the last use of epoch %d is %v after its re-check, expected up to a day", epoch.ID, lead)
		}
	}
	if limit := epochCount + 2*hourCount*maxHourlyRecheckCount; writeCount > limit {
		t.Errorf("%d re-checks were written, expected at most %d", writeCount, limit)
	}
}

func TestRecheckOfAnOldRecordIsRoundedUpByAtMostItsAge(t *testing.T) {
	epoch, now := buildLogWithTwoEpochs(t).FindEpoch("eur", 1), time.Unix(1e9, 0).Truncate(weekDuration)
	for age, expected := range map[time.Duration]time.Duration{
		time.Hour - time.Second: time.Second, time.Hour: time.Hour, dayDuration: dayDuration, 60 * dayDuration: weekDuration,
	} {
		var recorder recheckRecorder
		marks := []record.Mark{{Members: 1, UnixMilli: uint64(now.Add(-age).UnixMilli())}}
		first, second := record.Record{Marks: marks}, record.Record{Marks: marks}
		recorder.recordRecheck(epoch, &first, now)
		require.Equal(t, "recorded time", int64(first.RecheckUnixMilli), now.Add(expected).UnixMilli())
		require.Equal(t, "a second write in the interval", recorder.recordRecheck(epoch, &second, now.Add(expected-time.Millisecond)), false)
	}
}

func TestOneWrongClockChangesNoRecheckTime(t *testing.T) {
	const offset = 20 * 24 * time.Hour
	log, start := buildLogWithTwoEpochs(t), time.Unix(1e9, 0)
	for name, test := range map[string]struct {
		localOffset time.Duration
		peerOffsets []time.Duration
	}{
		"local clock ahead":      {offset, []time.Duration{0, 0}},
		"local clock behind":     {-offset, []time.Duration{0, 0}},
		"two clocks behind":      {-offset, []time.Duration{0, -offset, 0, 0}},
		"two peers ahead":        {0, []time.Duration{0, offset, offset}},
		"one peer behind":        {0, []time.Duration{0, -offset}},
		"one peer ahead":         {0, []time.Duration{0, offset}},
		"only known peer behind": {0, []time.Duration{-offset}},
	} {
		var recorder recheckRecorder
		var stored record.Record
		for slot, peerOffset := range test.peerOffsets {
			recorder.clocks[slot] = clockSample{start.Add(peerOffset), start.Add(test.localOffset)}
		}
		recorder.recordRecheck(log.FindEpoch("eur", 1), &stored, start.Add(test.localOffset+time.Hour))
		require.Equal(t, name, int64(stored.RecheckUnixMilli), start.Add(time.Hour+recheckResolution).UnixMilli())
	}
}
