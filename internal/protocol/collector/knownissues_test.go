package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// delayedHarness answers each request after roundTrip, except those to deadGroup.
type delayedHarness struct {
	*siteHarness
	roundTrip time.Duration
	deadGroup int
	replies   []delayedReply
}

type delayedReply struct {
	dueTime time.Time
	to      request
}

func (h *delayedHarness) advanceMillisecond() {
	h.advanceTime(time.Millisecond)
	for _, to := range h.takeRequests() {
		switch {
		case !to.link.IsOpen():
		case int(to.link.Node/6) != h.deadGroup:
			h.replies = append(h.replies, delayedReply{h.clock.Now().Add(h.roundTrip), to})
		case !slices.Contains(h.stalledLinks, to.link):
			h.stalledLinks = append(h.stalledLinks, to.link)
		}
	}
	for ; len(h.replies) > 0 && h.clock.IsDue(h.replies[0].dueTime); h.replies = h.replies[1:] {
		if to := h.replies[0].to; to.link.IsOpen() {
			if !to.link.IsConnected() {
				h.requireNoError(h.HandleConnect(to.link, to.link.Node, 0))
			}
			h.reply(to, h.buildEndorsement(to))
		}
	}
}

// runLoad starts 200 calls a second over all groups, with the gateway's timeout, and returns the calls to live groups.
func (h *delayedHarness) runLoad(duration time.Duration) (calls []*testCall) {
	for range duration / (5 * time.Millisecond) {
		group, call := h.callCount%siteGroupCount, new(testCall)
		h.callCount++
		call.Call = Call{
			Certificate: &certificate.Certificate{Key: certificate.Key{Committee: "payments", Epoch: 1, Round: uint64(h.callCount)}, Signatures: make([]certificate.Signature, 1)},
			Stripes:     topology.Stripes{topology.GroupID(group)}, Retries: true,
			Deadline: h.clock.Now().Add(1700 * time.Millisecond), Done: func(*certificate.Result, error) { call.isDone = true },
		}
		h.Start(&call.Call)
		h.endEvent()
		if group != h.deadGroup {
			calls = append(calls, call)
		}
		for range 5 {
			h.advanceMillisecond()
		}
	}
	for range 2000 {
		h.advanceMillisecond()
	}
	return calls
}

// A dead group must cost no call to another group. With verdicts of over 250 ms, this is expected to fail.
func TestKnownIssueDeadGroupStopsSlowCallsToOtherGroups(t *testing.T) {
	for roundTrip, isExpectedToFail := range map[time.Duration]bool{20 * time.Millisecond: false, 260 * time.Millisecond: true} {
		h := &delayedHarness{siteHarness: newSiteHarness(t), roundTrip: roundTrip, deadGroup: -1}
		h.runLoad(30 * time.Second) // The client learns the round trip.
		for _, h.deadGroup = range []int{10, 20, 30, 40} {
			h.runLoad(time.Second)
			h.stalledLinks, h.deadGroup = nil, -1
			h.runLoad(time.Minute)
		}
		h.deadGroup = 7
		calls := h.runLoad(time.Minute)
		if acceptedCount := countAccepted(calls); (acceptedCount < len(calls)) != isExpectedToFail {
			t.Errorf("with a round trip of %v, %d of %d calls to live groups are accepted; if that is all, remove the known issue from docs/known-issues.md", roundTrip, acceptedCount, len(calls))
		} else {
			t.Logf("with a round trip of %v, %d of %d calls to live groups are accepted", roundTrip, acceptedCount, len(calls))
		}
	}
}
