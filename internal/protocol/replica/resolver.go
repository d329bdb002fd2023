package replica

import (
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// maxResolutionWaiterCount bounds what waits for all resolutions together.
const maxResolutionWaiterCount = 1 << 14

// resolver runs long traversals of the lineage off the event loop, so that only their epochs' requests wait.
// It runs one at a time, because each needs memory in proportion to the lineage.
type resolver struct {
	// queue starts with the running resolution.
	queue       []*registry.Resolution
	waiters     map[*registry.Resolution][]func()
	waiterCount int
}

// IsResolved reports whether the relations of epoch, which may be nil, can be used without delaying other requests.
// Otherwise it starts to resolve them. A node that is not active has no requests to delay.
func (r *Replica) IsResolved(epoch *registry.Epoch) bool {
	if epoch == nil || !r.host.Active {
		return true
	}
	resolution, s := r.host.Registry.Signers.StartResolution(epoch), &r.resolver
	if resolution == nil {
		return true
	}
	if _, isQueued := s.waiters[resolution]; !isQueued {
		if s.waiters == nil {
			s.waiters = make(map[*registry.Resolution][]func())
		}
		if s.waiters[resolution], s.queue = nil, append(s.queue, resolution); len(s.queue) == 1 {
			r.runResolution(resolution)
		}
	}
	return false
}

// ResolveLater must follow a false result of IsResolved. It calls done in a later event, when a new parent
// may have made the result obsolete. It never calls done if it returns false, or if the node fails first.
func (r *Replica) ResolveLater(epoch *registry.Epoch, done func()) (isQueued bool) {
	resolution, s := r.host.Registry.Signers.StartResolution(epoch), &r.resolver
	if s.waiterCount == maxResolutionWaiterCount {
		return false
	}
	s.waiters[resolution] = append(s.waiters[resolution], done)
	s.waiterCount++
	return true
}

func (r *Replica) runResolution(resolution *registry.Resolution) {
	r.host.Environment.Offload(host.WorkCopy, resolution.Run, func() {
		s := &r.resolver
		r.host.Registry.Signers.FinishResolution(resolution)
		waiters := s.waiters[resolution]
		delete(s.waiters, resolution)
		s.queue[0], s.queue, s.waiterCount = nil, s.queue[1:], s.waiterCount-len(waiters)
		if len(s.queue) > 0 {
			r.runResolution(s.queue[0])
		}
		for _, done := range waiters {
			if r.host.Err() == nil {
				done()
			}
		}
	})
}
