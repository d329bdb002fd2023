package collector

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const fleetGroupCount = 120

func newFleetHarness(t *testing.T, seedCount, descriptorLimit int) *harness {
	h := newHarness(t, testReplicas, seedCount)
	h.DescriptorLimit = descriptorLimit
	var nodes []clientwire.Node
	for id := range topology.NodeID(fleetGroupCount * testReplicas) {
		nodes = append(nodes, clientwire.Node{ID: id, Endpoint: id.String()})
	}
	h.Directory.SetNodes(h.addressBookVersion, nodes)
	return h
}

func (h *harness) startCallInGroup(id topology.GroupID) *Call {
	call := &Call{
		Certificate: &certificate.Certificate{Key: certificate.Key{Round: h.takeRound()}, Signatures: make([]certificate.Signature, 1)},
		Stripes:     topology.Stripes{id}, Deadline: h.clock.Now().Add(time.Second), Done: func(*certificate.Result, error) {},
	}
	h.Start(call)
	return call
}

func (h *harness) runCallInGroup(id topology.GroupID) *Call {
	call := h.startCallInGroup(id)
	h.endorse(selectRequests[*clientwire.VoteRequest](h.takeRequests()), clientwire.LoadNormal)
	return call
}

func TestClientWith400DescriptorsReachesEveryGroup(t *testing.T) {
	h := newFleetHarness(t, 0, 400)
	h.requireNoError(h.CheckDescriptorLimit())
	for index := range topology.GroupID(3 * fleetGroupCount) {
		for _, id := range []topology.GroupID{index % fleetGroupCount, index / 3} { // repeats open spare links
			call := h.runCallInGroup(id)
			if call.result == nil || call.result.Verdict != certificate.VerdictAccept || len(h.listOpenLinks()) > 400-linkpool.ReservedDescriptors {
				t.Fatalf("group %d gave %+v and %v with %d links", id, call.result, call.err, len(h.listOpenLinks()))
			}
			h.advanceTime(time.Second)
		}
	}
}

func TestTooFewDescriptorsGiveAnErrorThatNamesTheLimit(t *testing.T) {
	h := newFleetHarness(t, 0, 256)
	var call *Call
	for id := range topology.GroupID(fleetGroupCount) {
		call = h.runCallInGroup(id)
		h.advanceTime(time.Second)
	}
	for _, err := range []error{call.err, h.CheckDescriptorLimit()} {
		if expected := "(ulimit -n) is 256, expected at least 392"; err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestFirstVerdictPreconnectsAMajorityOfEveryGroupAndThenAllOwners(t *testing.T) {
	h := newFleetHarness(t, testReplicas, 0)
	h.runCallInGroup(0)
	for range 25 {
		h.advanceTime(40 * time.Millisecond)
		require.Equal(t, "whether the handshakes are bounded", len(slices.DeleteFunc(h.listOpenLinks(), h.isConnected)) < linkpool.MaxPreconnectDials+3, true)
		for _, link := range h.listOpenLinks() {
			h.requireNoError(h.HandleConnect(link, h.getNode(link), 0))
		}
	}
	for id := topology.GroupID(1); id < fleetGroupCount; id++ {
		require.Equal(t, "the number of a group's links", h.Collector.links.GetOrAddGroup(id, h.Directory.GetLayout()).GetOpenSlots().Count(), 3)
	}
	h.advanceTime(linkpool.MinSpareDialDelay + linkpool.SpareDialJitter + linkpool.SpareDialInterval)
	for id := topology.GroupID(1); id < fleetGroupCount; id++ {
		require.Equal(t, "the number of a group's links without any call", h.Collector.links.GetOrAddGroup(id, h.Directory.GetLayout()).GetOpenSlots().Count(), testReplicas)
	}
}

// failDialsBeyond fails the new links with errno, as a kernel does whose process has freeCount descriptors for them.
func (h *harness) failDialsBeyond(freeCount int, errno syscall.Errno) {
	for len(h.listOpenLinks()) > freeCount {
		newest := h.links[len(h.links)-1]
		h.links = h.links[:len(h.links)-1]
		h.HandleClose(newest, os.NewSyscallError("socket", errno))
	}
}

func (h *harness) runCallWithFreeDescriptors(id topology.GroupID, freeCount int, errno syscall.Errno) *Call {
	call := h.startCallInGroup(id)
	h.failDialsBeyond(freeCount, errno)
	for _, sent := range selectRequests[*clientwire.VoteRequest](h.takeRequests()) {
		h.endorse([]request{sent}, clientwire.LoadNormal)
		h.failDialsBeyond(freeCount, errno)
	}
	h.advanceTime(2 * time.Second)
	return call
}

func runForEachExhaustionError(t *testing.T, test func(*testing.T, syscall.Errno)) {
	t.Run("EMFILE", func(t *testing.T) { test(t, syscall.EMFILE) })
	t.Run("ENFILE", func(t *testing.T) { test(t, syscall.ENFILE) })
}

func TestClientReachesEveryGroupAlthoughItsProgramHoldsMostDescriptors(t *testing.T) {
	runForEachExhaustionError(t, func(t *testing.T, errno syscall.Errno) {
		const freeCount = 400
		h := newFleetHarness(t, 0, 1024)
		for id := range topology.GroupID(freeCount / testReplicas) {
			h.Connect(id, true)
			h.runCallInGroup(id)
		}
		h.runCallWithFreeDescriptors(fleetGroupCount-1, freeCount, errno) // finds that no descriptor is left
		for index := range topology.GroupID(2 * fleetGroupCount) {
			if call := h.runCallWithFreeDescriptors(index%fleetGroupCount, freeCount, errno); call.result == nil || call.result.Verdict != certificate.VerdictAccept {
				t.Fatalf("group %d gave %+v and %v", index%fleetGroupCount, call.result, call.err)
			}
		}
	})
}

func TestCallWithoutDescriptorsForAMajorityReportsThatCause(t *testing.T) {
	runForEachExhaustionError(t, func(t *testing.T, errno syscall.Errno) {
		h := newFleetHarness(t, 0, 1024)
		if call := h.runCallWithFreeDescriptors(0, 2, errno); !errors.Is(call.err, errno) {
			t.Errorf("the call gave %+v and %v, expected %v", call.result, call.err, errno)
		}
	})
}

func TestClientAtTheMinimumLimitBypassesAnOwnerThatAbstains(t *testing.T) {
	h := newFleetHarness(t, 0, 392)
	for id := range topology.GroupID(fleetGroupCount) {
		h.Connect(id, false)
	}
	h.advanceTime(time.Second)
	call := h.startCallInGroup(0)
	requests := h.takeRequests()
	h.abstain(requests[:1], noMajority)
	h.endorse(append(requests[1:], h.takeRequests()...), clientwire.LoadNormal)
	if call.result == nil || call.result.Verdict != certificate.VerdictAccept {
		t.Errorf("the call gave %+v and %v, expected an acceptance", call.result, call.err)
	}
}

func TestSpareLinksReturnLaterAfterEachExhaustion(t *testing.T) {
	h := newFleetHarness(t, 0, 1024)
	h.Connect(0, true)
	h.runCallInGroup(0)
	g := h.Collector.links.GetOrAddGroup(0, h.Directory.GetLayout())
	for index, expectedPause := range []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second} {
		start := h.clock.Now()
		h.runCallWithFreeDescriptors(topology.GroupID(index+1), 0, syscall.EMFILE)
		for h.runCallInGroup(0); g.GetOpenSlots() != g.GetAllSlots() && h.clock.Now().Sub(start) < time.Minute; h.runCallInGroup(0) {
			h.advanceTime(time.Second)
		}
		require.Equal(t, "the time without spare links", h.clock.Now().Sub(start), expectedPause)
	}
}
