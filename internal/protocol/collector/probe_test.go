package collector

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestProbesFindTheLinksThatAPowerLossHasBroken(t *testing.T) {
	for name, c := range map[string]struct {
		hasRestarted                              func(node topology.NodeID) bool
		expectedProbeCount, expectedSurvivorCount int
	}{
		"all nodes":            {func(topology.NodeID) bool { return true }, (fleetGroupCount - 1) * testReplicas, 0},
		"one group":            {func(node topology.NodeID) bool { return node < testReplicas }, linkpool.ProbeFanOut * testReplicas, (fleetGroupCount - 1) * testReplicas},
		"a minority of owners": {func(node topology.NodeID) bool { return node%testReplicas < 2 }, 0, fleetGroupCount*testReplicas - 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newFleetHarness(t, 0, 0)
			for id := range topology.GroupID(fleetGroupCount) {
				h.Connect(id, true)
				h.runCallInGroup(id)
			}
			h.advanceTime(time.Minute)
			oldLinks := h.listOpenLinks()
			call := h.startCallInGroup(0)
			probeCount := 0
			for requests := h.takeRequests(); len(requests) > 0; requests = h.takeRequests() {
				probeCount += len(selectRequests[*clientwire.AuditRequest](requests))
				for _, to := range requests {
					if _, isProbe := to.message.(*clientwire.AuditRequest); c.hasRestarted(to.link.Node) && slices.Contains(oldLinks, to.link) {
						h.HandleClose(to.link, syscall.ECONNRESET)
					} else if isProbe {
						h.reply(to, &clientwire.AuditReply{ID: to.id})
					} else {
						h.endorse([]request{to}, clientwire.LoadNormal)
					}
				}
			}
			require.Equal(t, "whether the call has a result", call.result != nil, true)
			require.Equal(t, "the number of probes", probeCount, c.expectedProbeCount)
			survivors := slices.DeleteFunc(oldLinks, func(link *Link) bool { return !link.IsOpen() })
			require.Equal(t, "the number of old links that are open", len(survivors), c.expectedSurvivorCount)
		})
	}
}
