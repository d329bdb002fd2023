package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestGatewayIsIdleShortlyAfterItsLastOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationTime, maxDelay = time.Second, 25 * time.Millisecond
		var activity activity
		activity.beginOperation()
		time.AfterFunc(operationTime, activity.endOperation)
		start := time.Now()
		activity.waitUntilIdle(t.Context())
		if delay := time.Since(start) - operationTime; delay <= 0 || delay > maxDelay {
			t.Errorf("the gateway is idle %v after its last operation, expected up to %v", delay, maxDelay)
		}
	})
}
