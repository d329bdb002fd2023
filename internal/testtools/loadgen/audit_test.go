package loadgen

import (
	"testing"
	"time"
)

func TestAuditRateFollowsTheRunOverAllShards(t *testing.T) {
	for _, test := range []struct {
		config   Config
		expected time.Duration
	}{
		{Config{Rate: 1000, ShardCount: 1}, 100 * time.Microsecond},
		{Config{Rate: 40_000, ShardCount: 1}, 50 * time.Microsecond},
		{Config{Rate: 6000, ShardCount: 10}, time.Millisecond},
		{Config{Rate: 200_000, ShardCount: 100}, time.Millisecond},
	} {
		if actual := test.config.computeAuditInterval(); actual != test.expected {
			t.Errorf("rate %v in %d shards: the interval is %v, expected %v", test.config.Rate, test.config.ShardCount, actual, test.expected)
		}
	}
}
