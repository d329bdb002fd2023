package replica

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestPeersClocksRaiseNoAge(t *testing.T) {
	r := &Replica{host: new(host.Host)}
	r.host.Now = time.UnixMilli(1 << 40)
	for offset, expected := range map[time.Duration]time.Duration{time.Hour: 0, -time.Hour: -time.Hour} {
		for slot := 1; slot < 5; slot++ {
			r.rechecks.clocks.recordSample(slot, uint64(r.host.Now.Add(offset).UnixMilli()), r.host.Now)
		}
		require.Equal(t, "offset of a mark's time", r.GetGroupTime().Sub(r.host.Now), offset)
		require.Equal(t, "offset of the reference for ages", r.GetAgeReferenceTime().Sub(r.host.Now), expected)
	}
}

func TestTiedClocksDateAMarkByTheLaterTime(t *testing.T) {
	r := &Replica{host: new(host.Host)}
	now := time.UnixMilli(1 << 40)
	r.host.Now = now
	for slot, offset := range []time.Duration{0, time.Hour, time.Hour} {
		r.rechecks.clocks.recordSample(slot, uint64(now.Add(offset).UnixMilli()), now)
	}
	require.Equal(t, "offset of a mark's time", r.GetGroupTime().Sub(now), time.Hour)
}
