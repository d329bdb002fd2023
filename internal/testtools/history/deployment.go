package history

import (
	"math"
	"time"
)

// DeploymentFigures describes the new certificates and re-checks since the first replacement of a client.
type DeploymentFigures struct {
	// NewClients has a timeline by seconds since the start of each request's client.
	NewClients Figures `json:"newClients"`
	// RunningClients covers the clients that were not replaced, or not yet.
	RunningClients Figures `json:"runningClients"`
}

// computeDeploymentFigures returns nil unless a new client has sent a request.
func computeDeploymentFigures(histories []*History) *DeploymentFigures {
	firstOffset := time.Duration(math.MaxInt64)
	for _, history := range histories {
		for index := range history.Operations {
			if start := history.Operations[index].ClientStart; start != 0 {
				firstOffset = min(firstOffset, start-history.TimedStart)
			}
		}
	}
	if firstOffset == math.MaxInt64 {
		return nil
	}
	return &DeploymentFigures{
		NewClients: computeRelativeFigures(histories, func(_ *History, o *Operation) (time.Duration, bool) {
			return o.ClientStart, o.isValidLoad() && o.ClientStart != 0
		}),
		RunningClients: computeRelativeFigures(histories, func(h *History, o *Operation) (time.Duration, bool) {
			return h.TimedStart, o.isValidLoad() && o.ClientStart == 0 && o.Scheduled-h.TimedStart >= firstOffset
		}),
	}
}
