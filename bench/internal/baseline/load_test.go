package baseline

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/frame"
	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// startMockReplicas starts one group, of which respondingCount replicas acknowledge.
func startMockReplicas(t *testing.T, respondingCount int) []string {
	ports, err := deployment.ReservePorts(replicaCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	addresses, err := Layout{NodeCount: replicaCount, BasePort: ports.BasePort}.ListAddresses("")
	if err != nil {
		t.Fatal(err)
	}
	for index, address := range addresses {
		newHandler := func(conn *frame.Conn) frame.Handler {
			return func(id uint64, _ []byte) error {
				if id == usageRequestID {
					conn.Send(id, make([]byte, binary.Size(usageCounters{})))
				} else if index < respondingCount {
					conn.Send(id, nil)
				}
				return nil
			}
		}
		go func() { _ = frame.Serve(t.Context(), address, newHandler) }()
	}
	return addresses
}

func TestRecordNeedsThreeAcknowledgements(t *testing.T) {
	for _, test := range []struct {
		respondingCount, expectedCount int
		timeout                        time.Duration
	}{{2, 0, 200 * time.Millisecond}, {3, 100, time.Minute}} {
		t.Run(fmt.Sprint(test.respondingCount), func(t *testing.T) {
			config := loadgen.DefaultConfig()
			config.Rate, config.Duration, config.Timeout = 1000, 100*time.Millisecond, test.timeout
			recorded, err := SendLoad(t.Context(), startMockReplicas(t, test.respondingCount), config)
			if err != nil {
				t.Fatal(err)
			}
			if result := harness.SummarizeHistories(recorded); result.AcceptedCount != test.expectedCount || result.UnresolvedCount != 100-test.expectedCount {
				t.Errorf("%d records accepted and %d unresolved, expected %d of 100 accepted", result.AcceptedCount, result.UnresolvedCount, test.expectedCount)
			}
		})
	}
}
