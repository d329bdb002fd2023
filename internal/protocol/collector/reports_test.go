package collector

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/lookup"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// answerHonestly plays ten honest verifiers until call is done. Other endpoints refuse connections.
func (h *harness) answerHonestly(call *testCall) {
	for len(h.requests) > 0 || !call.isDone {
		for _, to := range h.takeRequests() {
			node, err := topology.ParseNodeID(to.link.Endpoint)
			lookup, isLookup := to.message.(*clientwire.Lookup)
			switch {
			case !to.link.IsOpen():
			case err != nil || node >= 2*testReplicas || h.Directory.CheckKey(node, 0) != nil:
				h.closeLinks([]request{to})
			case isLookup:
				reply := h.buildLookupReply(to)
				if lookup.Key.Committee == "" {
					reply.Placements = nil
				}
				if lookup.AddressBookVersion >= h.addressBookVersion {
					reply.Nodes = nil
				}
				h.reply(to, reply)
			default:
				h.endorse([]request{to}, clientwire.LoadNormal)
			}
		}
		h.advanceTime(50 * time.Millisecond)
	}
}

func (h *harness) refreshWithChange(change func(*clientwire.LookupReply)) {
	h.Refresh(func(error) {})
	requests := h.takeRequests()
	reply := h.buildLookupReply(requests[0])
	change(reply)
	h.reply(requests[0], reply)
	h.answerLookups(requests[1:]) // the lookup has ended
}

func TestDirectoryRecoversFromOneFalseReply(t *testing.T) {
	for name, falsify := range map[string]func(reply *clientwire.LookupReply, liar topology.NodeID){
		"addresses and version": func(reply *clientwire.LookupReply, _ topology.NodeID) {
			reply.AddressBookVersion = math.MaxUint64
			for index := range reply.Nodes {
				reply.Nodes[index].Endpoint = "false"
			}
		},
		"key generations": func(reply *clientwire.LookupReply, liar topology.NodeID) {
			for index := range reply.Nodes {
				if topology.NodeID(index) != liar {
					reply.Nodes[index].MinKeyGeneration = 7
				}
			}
		},
		"retirement": func(reply *clientwire.LookupReply, liar topology.NodeID) {
			for index := range reply.Nodes {
				if topology.NodeID(index) != liar {
					reply.Nodes[index].MinKeyGeneration = topology.RetiredGeneration
				}
			}
		},
		"node IDs and placement": func(reply *clientwire.LookupReply, _ topology.NodeID) {
			for id := range topology.NodeID(testReplicas) {
				reply.Nodes[id].ID, reply.Nodes[id].Endpoint = id+20*testReplicas, "false"
			}
			reply.Placements[0].Stripes = topology.Stripes{20}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithSeeds(t, testReplicas, "moved")
			h.Directory.SetReloadedSeeds([]string{"node-0", "node-1", "node-2", "node-3", "node-4"})
			h.getFirstVerdict()
			h.Directory.SetReloadedSeeds(nil)
			liar := h.lookups.GetRecentLinks()[0].Node
			h.refreshWithChange(func(reply *clientwire.LookupReply) { falsify(reply, liar) })
			call := h.startCall(true, time.Minute)
			h.answerHonestly(call)
			h.requireReason(call, certificate.ReasonQuorumMet)
		})
	}
}

func TestFalseVersionHidesNoRevocation(t *testing.T) {
	h := newConnectedHarness(t)
	h.refreshWithChange(func(reply *clientwire.LookupReply) { reply.AddressBookVersion = math.MaxUint64 })
	h.addressBookVersion, h.minKeyGenerations = 2, map[topology.NodeID]topology.KeyGeneration{9: 2}
	for range 3 {
		h.advanceTime(directory.MaxRefreshInterval)
		h.answerHonestly(h.startCall(true, time.Minute))
	}
	require.Equal(t, "MinKeyGeneration", h.Directory.GetNode(9).MinKeyGeneration, 2)
	require.Equal(t, "the version of the group", h.pool.GetGroup(0).AddressBookVersion <= 2, true)
}

// Owners 0 to 2 are revoked, do not know it, and answer first.
func TestSlowerOwnersReportTheRevocationOfFasterOnes(t *testing.T) {
	for name, answer := range map[string]func(*harness, []request){
		"late votes":  func(h *harness, requests []request) { h.endorse(requests, clientwire.LoadNormal) },
		"abstentions": func(h *harness, requests []request) { h.abstain(requests, noMajority) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			h.advanceTime(lookup.AddressCheckInterval)
			h.startCall(false, time.Minute)
			requests := h.takeRequests()
			h.endorse(requests[:3], clientwire.LoadNormal)
			h.addressBookVersion, h.minKeyGenerations = 2, map[topology.NodeID]topology.KeyGeneration{0: 2, 1: 2, 2: 2}
			answer(h, requests[3:])
			h.answerLookups(slices.DeleteFunc(h.takeRequests(), func(to request) bool { return to.link.Node < 3 }))
			require.Equal(t, "the MinKeyGeneration of node 0", h.Directory.GetNode(0).MinKeyGeneration, 2)
		})
	}
}

func TestLookupReplacesStalledLinks(t *testing.T) {
	h := newConnectedHarness(t)
	h.stalledLinks = slices.Clone(h.links)
	h.startCallInEpoch(2, true, time.Minute)
	first := h.takeRequests()[0].link
	h.advanceTime(AttemptTimeout)
	require.Equal(t, "isClosed", !first.IsOpen(), true)
}

func TestForwarderLooksUpAPlacementInARetiredGroup(t *testing.T) {
	h := newHarness(t, testReplicas, 0)
	book := h.buildLookupReply(request{message: new(clientwire.Lookup)}).Nodes
	for index := range book[testReplicas:] {
		book[testReplicas+index].MinKeyGeneration = topology.RetiredGeneration
	}
	h.Directory.JoinReply(directory.Origin{}, &clientwire.LookupReply{Placements: []clientwire.Placement{{Committee: "payments", Epoch: 1, Stripes: topology.Stripes{1}}}}, false)
	h.Directory.SetNodes(1, book)
	call := h.startCall(false, time.Minute)
	h.answerHonestly(call)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestAddressCheckAsksNoOtherVerifier(t *testing.T) {
	h := newConnectedHarness(t)
	recent := h.lookups.GetRecentLinks()
	h.lookups.CheckAddresses(recent[0])
	h.advanceTime(AttemptTimeout)
	require.Equal(t, "the number of requests", len(h.takeRequests()), 1)
	require.Equal(t, "the recent links are unchanged", h.lookups.GetRecentLinks() == recent, true)
}

// A verifier that was cut off before the addition of group 1 lacks its nodes.
func TestOutdatedReportRemovesNoReachedNode(t *testing.T) {
	h := newConnectedHarness(t)
	h.requireNoError(h.HandleConnect(h.Connect(1)[0], testReplicas, 0))
	outdated := h.buildLookupReply(request{message: new(clientwire.Lookup)}).Nodes[:testReplicas]
	h.Directory.JoinReply(directory.Origin{FollowsFailure: true}, &clientwire.LookupReply{AddressBookVersion: 1, Nodes: outdated}, false)
	require.Equal(t, "the endpoint", h.Directory.GetNode(testReplicas).Endpoint, "node-5")
}
