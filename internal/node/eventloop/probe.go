package eventloop

import (
	"context"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	probeTimeout  = 2 * time.Second
	probeInterval = 50 * time.Millisecond
)

// ProbePeers returns the owners of the group that send no message within probeTimeout, or half of the
// time that ctx has left, although they are asked to. Do not call it on the loop.
func (l *Loop) ProbePeers(ctx context.Context) ([]string, error) {
	start, timeout := time.Now(), probeTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, deadline.Sub(start)/2)
	}
	initialCounts, err := Call(ctx, l, func(_ *protocol.Verifier, done func([topology.MaxReplicas]uint64, error)) {
		done(l.network.receivedCounts, nil)
	})
	if err != nil {
		return nil, err
	}
	for {
		unresponsive, err := Call(ctx, l, func(v *protocol.Verifier, done func([]string, error)) {
			var names []string
			for slot := range v.Layout.Replicas {
				if node := v.Layout.Owner(v.Group, slot); node != v.ID && l.network.receivedCounts[slot] == initialCounts[slot] {
					names = append(names, node.String())
					v.Send(host.Peer{Node: node}, new(wire.LinkChallenge))
				}
			}
			done(names, nil)
		})
		if err != nil || len(unresponsive) == 0 || time.Since(start) >= timeout {
			return unresponsive, err
		}
		time.Sleep(probeInterval)
	}
}
