package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const (
	remoteRoundTrip = 20 * time.Millisecond
	lateDelay       = remoteRoundTrip + linkpool.LateVoteMargin
)

// ping is one that the collector has sent.
type ping struct {
	Node topology.NodeID
	At   time.Time
}

// newThreeSiteHarness returns a client beside owners 0 and 1. The other four are remoteRoundTrip away.
func newThreeSiteHarness(t *testing.T) *harness {
	h := newHarness(t, 6, 1)
	h.Refresh(func(error) {})
	h.answerLookups(h.takeRequests())
	for index, link := range h.Connect(0)[1:] {
		if index == 1 {
			h.advanceTime(2 * remoteRoundTrip)
		}
		h.requireNoError(h.HandleConnect(link, link.Node, 0))
	}
	h.runSiteCall(2, 3, 4, 5)
	return h
}

// runSiteCall starts a call, and has the near owners and those in remoteVoters vote on time.
func (h *harness) runSiteCall(remoteVoters ...topology.NodeID) (call *testCall, unanswered []request) {
	h.answerLookups(h.takeRequests())
	call = h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.endorse(requests[:2], clientwire.LoadNormal)
	h.advanceTime(remoteRoundTrip)
	for _, to := range requests[2:] {
		if slices.Contains(remoteVoters, to.link.Node) {
			h.endorse([]request{to}, clientwire.LoadNormal)
		} else {
			unanswered = append(unanswered, to)
		}
	}
	return call, unanswered
}

// takePingOffsets returns the times after start of the pings to each node.
func (h *harness) takePingOffsets(start time.Time) map[topology.NodeID][]time.Duration {
	offsets := make(map[topology.NodeID][]time.Duration)
	for _, sent := range h.pings {
		offsets[sent.Node] = append(offsets[sent.Node], sent.At.Sub(start))
	}
	h.pings = nil
	return offsets
}

func TestSpareOwnerHidesALostPacketWithoutPings(t *testing.T) {
	h := newThreeSiteHarness(t)
	call, _ := h.runSiteCall(2, 3, 4)
	h.advanceTime(time.Second)
	h.requireReason(call, certificate.ReasonQuorumMet)
	h.runSiteCall(2, 3)
	require.Equal(t, "the number of pings", len(h.pings), 0)
}

func TestLateVoteGetsPingsAtDoublingIntervals(t *testing.T) {
	h := newThreeSiteHarness(t)
	start := h.clock.Now()
	call, unanswered := h.runSiteCall(2)
	h.advanceTime(time.Second)
	expected := []time.Duration{lateDelay, 2 * lateDelay, 4 * lateDelay}
	require.Equal(t, "pings", h.takePingOffsets(start), map[topology.NodeID][]time.Duration{3: expected, 4: expected, 5: expected})
	h.reply(unanswered[0], new(clientwire.Ping))
	require.Equal(t, "the time of the last reply after an echo", unanswered[0].link.GetActiveAt(), start)
	h.endorse(unanswered[:1], clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestRemoteOwnersGetAnEarlyPingWhileASiteIsDown(t *testing.T) {
	h := newThreeSiteHarness(t)
	_, unanswered := h.runSiteCall(2, 3)
	h.advanceTime(time.Second)
	for range 2 * linkpool.MaxPings {
		start, expected := h.clock.Now(), []time.Duration{remoteRoundTrip / 2}
		h.runSiteCall(2, 3)
		require.Equal(t, "pings", h.takePingOffsets(start), map[topology.NodeID][]time.Duration{2: expected, 3: expected})
	}
	h.endorse(unanswered, clientwire.LoadNormal)
	h.runSiteCall(2, 3, 4, 5)
	require.Equal(t, "the number of pings after the site's return", len(h.pings), 0)
}

func TestSlowOwnersGetNoMorePings(t *testing.T) {
	h := newThreeSiteHarness(t)
	for range 100 {
		_, unanswered := h.runSiteCall(2)
		h.advanceTime(2 * linkpool.LateVoteMargin)
		h.endorse(unanswered, clientwire.LoadNormal)
	}
	require.Equal(t, "the number of pings in 100 calls", len(h.pings), 3)
}

func TestBusyGroupGetsNoPings(t *testing.T) {
	for name, answer := range map[string]func(*harness){
		"no owner has voted": func(*harness) {},
		"owners decline": func(h *harness) {
			required, optional := h.requireVoteRequests(4, 2)
			h.abstain(optional, decline)
			h.endorse(required[:1], clientwire.LoadNormal)
		},
	} {
		h := newThreeSiteHarness(t)
		h.startCall(false, time.Minute)
		answer(h)
		h.advanceTime(remoteRoundTrip + 2*linkpool.LateVoteMargin)
		require.Equal(t, "the number of pings when "+name, len(h.pings), 0)
	}
}

func TestLaterRequestTakesThePlaceOfAPing(t *testing.T) {
	h := newThreeSiteHarness(t)
	h.runSiteCall(2, 3)
	h.advanceTime(time.Second)
	for range 10 {
		h.startCall(false, time.Minute)
		h.advanceTime(remoteRoundTrip / 4)
	}
	require.Equal(t, "the number of pings", len(h.pings), 0)
}

func TestLinksOutlastAPartitionWithoutABacklog(t *testing.T) {
	h := newThreeSiteHarness(t)
	_, queued := h.runSiteCall(2, 3)
	h.resumingLinks = []*Link{queued[0].link, queued[1].link}
	for range 30 {
		h.advanceTime(2 * time.Second)
		_, unanswered := h.runSiteCall(2, 3)
		require.Equal(t, "the number of further requests to the site that is cut off", len(unanswered), 0)
	}
	h.endorse(queued, clientwire.LoadNormal)
	call, _ := h.runSiteCall(4, 5)
	h.requireReason(call, certificate.ReasonQuorumMet)
	require.Equal(t, "the number of dials", len(h.links), 6)
}

func TestSilentOwnerIsAskedWhenAMajorityNeedsIt(t *testing.T) {
	h := newThreeSiteHarness(t)
	h.runSiteCall(2, 3)
	h.advanceTime(AttemptTimeout)
	call, unanswered := h.runSiteCall(2)
	h.abstain(unanswered, noMajority)
	h.endorse(h.takeRequests()[:1], clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestFirstCallAfterACutLearnsOfItFromANearVote(t *testing.T) {
	h := newThreeSiteHarness(t)
	start, expected := h.clock.Now(), []time.Duration{remoteRoundTrip / 2}
	h.startCall(false, time.Minute)
	near := h.takeRequests()[0]
	vote := h.buildEndorsement(near)
	vote.SilentPeers = 1<<4 | 1<<5
	h.reply(near, vote)
	h.advanceTime(linkpool.LateVoteMargin - 1)
	require.Equal(t, "the number of pings before half a round trip", len(h.pings), 0)
	h.advanceTime(1)
	offsets := h.takePingOffsets(start)
	require.Equal(t, "the pings of owners 2 to 5", [][]time.Duration{offsets[2], offsets[3], offsets[4], offsets[5]}, [][]time.Duration{expected, expected, nil, nil})
}
