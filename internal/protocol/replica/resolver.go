package replica

import (
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// maxResolutionWaiterCount bounds what waits for all resolutions together.
const maxResolutionWaiterCount = 1 << 14

// Resolver runs long traversals of the lineage off the event loop, so that only their epochs' requests wait.
// It runs one at a time, because each needs memory in proportion to the lineage.
type Resolver struct {
	host *host.Host
	// queue starts with the running resolution.
	queue       []*registry.Resolution
	waiters     map[*registry.Resolution][]func()
	waiterCount int
}

// IsResolved reports whether the relations of epoch, which may be nil, can be used without delaying other requests.
// Otherwise it starts to resolve them. A node that is not active has no requests to delay.
func (r *Resolver) IsResolved(epoch *registry.Epoch) bool {
	if epoch == nil || !r.host.Active {
		return true
	}
	resolution := r.host.Registry.Signers.StartResolution(epoch)
	if resolution == nil {
		return true
	}
	if _, isQueued := r.waiters[resolution]; !isQueued {
		if r.waiters == nil {
			r.waiters = make(map[*registry.Resolution][]func())
		}
		if r.waiters[resolution], r.queue = nil, append(r.queue, resolution); len(r.queue) == 1 {
			r.runResolution(resolution)
		}
	}
	return false
}

// ResolveLater must follow a false result of IsResolved. It calls done in a later event, when a new parent
// may have made the result obsolete. It never calls done if it returns false, or if the node fails first.
func (r *Resolver) ResolveLater(epoch *registry.Epoch, done func()) (isQueued bool) {
	resolution := r.host.Registry.Signers.StartResolution(epoch)
	if r.waiterCount == maxResolutionWaiterCount {
		return false
	}
	r.waiters[resolution] = append(r.waiters[resolution], done)
	r.waiterCount++
	return true
}

func (r *Resolver) runResolution(resolution *registry.Resolution) {
	r.host.Environment.Offload(host.WorkCopy, resolution.Run, func() {
		r.host.Registry.Signers.FinishResolution(resolution)
		waiters := r.waiters[resolution]
		delete(r.waiters, resolution)
		r.queue[0], r.queue, r.waiterCount = nil, r.queue[1:], r.waiterCount-len(waiters)
		if len(r.queue) > 0 {
			r.runResolution(r.queue[0])
		}
		for _, done := range waiters {
			if r.host.Err() == nil {
				done()
			}
		}
	})
}
