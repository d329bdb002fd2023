package eventloop

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
)

// GetPacing returns the overload policy's pacing of background work, or nil without a policy.
func (l *Loop) GetPacing() pacing.Policy {
	policy := l.Coordinator.Policy
	if policy == nil {
		return nil
	}
	return func(workTime time.Duration) time.Duration { return policy.ChargeBackground(time.Now(), workTime) }
}
