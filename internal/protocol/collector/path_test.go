package collector

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/flow"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const pathOutage = 20 * time.Second

// runLoad starts a call per siteCallGap for duration, and returns the calls.
func (h *siteHarness) runLoad(duration time.Duration, isReachable func(*Link) bool) (calls []*testCall) {
	for range duration / siteCallGap {
		calls = append(calls, h.startNextCall())
		h.serveRequests(siteCallGap, isReachable)
	}
	return calls
}

// serveRequests advances the time by duration. The links for which isReachable is true
// answer within 1 ms. The others are stalled, and their requests are lost.
func (h *siteHarness) serveRequests(duration time.Duration, isReachable func(*Link) bool) {
	for range duration / time.Millisecond {
		h.advanceTime(time.Millisecond)
		for _, to := range h.takeRequests() {
			switch {
			case !to.link.IsOpen():
			case isReachable(to.link):
				if !to.link.IsConnected() {
					h.requireNoError(h.HandleConnect(to.link, to.link.Node, 0))
				}
				h.reply(to, h.buildEndorsement(to))
			case !slices.Contains(h.stalledLinks, to.link):
				h.stalledLinks = append(h.stalledLinks, to.link)
			}
		}
	}
}

func isNeverReachable(*Link) bool { return false }

func isAlwaysReachable(*Link) bool { return true }

func countAccepted(calls []*testCall) (count int) {
	for _, call := range calls {
		if call.isDone && call.result != nil && call.result.Reason == certificate.ReasonQuorumMet {
			count++
		}
	}
	return count
}

func countOpenLinks(links []*Link) int {
	return len(slices.DeleteFunc(slices.Clone(links), func(link *Link) bool { return !link.IsOpen() }))
}

// timeOutLinks closes all links, dials their owners again, and lets those dials time out.
func (h *siteHarness) timeOutLinks() {
	for _, link := range h.links {
		h.HandleClose(link, syscall.EPIPE)
	}
	h.advanceTime(2 * time.Second)
	for group := range topology.GroupID(siteGroupCount) {
		h.Connect(group)
	}
	h.advanceTime(linkpool.LinkTimeout)
	for _, link := range h.links {
		h.HandleClose(link, context.DeadlineExceeded)
	}
	h.advanceTime(2 * time.Second)
	h.links = nil
}

func TestClientWhosePathStallsKeepsMostOfItsLinks(t *testing.T) {
	h := newSiteHarness(t)
	established := slices.Clone(h.links)
	h.runLoad(pathOutage, isNeverReachable)
	limit := linkpool.MaxHandshakeTokens + int(pathOutage/linkpool.HandshakeTokenInterval)
	if closedCount := len(established) - countOpenLinks(established); closedCount == 0 || closedCount > limit {
		t.Fatalf("%d links were replaced, expected 1 to %d", closedCount, limit)
	}
}

func TestDialsAfterATimeoutAreLimitedUntilHandshakesSucceed(t *testing.T) {
	h := newSiteHarness(t)
	h.timeOutLinks()
	for range siteGroupCount {
		h.startNextCall()
	}
	if limit := linkpool.MaxFreeRedials + linkpool.MaxHandshakeTokens; len(h.links) < linkpool.MaxFreeRedials || len(h.links) > limit {
		t.Fatalf("%d owners were dialed, expected %d to %d", len(h.links), linkpool.MaxFreeRedials, limit)
	}
	h.runLoad(siteGroupCount*siteCallGap, isAlwaysReachable)
	require.Equal(t, "the number of open links", countOpenLinks(h.links), 6*siteGroupCount)
}

func TestDialsToDeadOwnersDoNotDelayThoseToLiveOnes(t *testing.T) {
	h := newSiteHarness(t)
	h.timeOutLinks()
	calls := h.runLoad(pathOutage, func(link *Link) bool { return !firstSite.Has(int(link.Node % 6)) })
	require.Equal(t, "the number of accepted calls", countAccepted(calls), len(calls))
}

func TestDialsThatNoCallNeedsLeaveRoomForAMajority(t *testing.T) {
	h := newSiteHarness(t)
	h.timeOutLinks()
	for group := range topology.GroupID(siteGroupCount - 1) {
		h.Connect(group + 1)
	}
	require.Equal(t, "the number of accepted calls", countAccepted(h.runLoad(siteCallGap, isAlwaysReachable)), 1)
}

func TestClientReplacesAllLinksThatAFirewallHasForgotten(t *testing.T) {
	h := newSiteHarness(t)
	forgotten := slices.Clone(h.links)
	isNew := func(link *Link) bool { return !slices.Contains(forgotten, link) }
	h.runLoad(pathOutage/2, isNew)
	calls := h.runLoad(siteGroupCount*siteCallGap, isNew)
	require.Equal(t, "the number of accepted calls", countAccepted(calls), len(calls))
}

func TestClientWhosePathStallsStartsOneAttemptAtATime(t *testing.T) {
	h := newSiteHarness(t)
	h.runLoad(3*time.Second, isNeverReachable)
	for range 50 {
		h.runLoad(siteCallGap, isNeverReachable)
		if count, limit := h.CountOpenAttempts(), 1+int(AttemptTimeout/maxPathRoomTime); count == 0 || count > limit {
			t.Fatalf("%d attempts are open, expected 1 to %d", count, limit)
		}
	}
	h.stalledLinks = nil
	calls := h.runLoad(pathOutage, isAlwaysReachable)
	require.Equal(t, "the number of accepted calls", countAccepted(calls), len(calls))
	for range siteGroupCount {
		h.startNextCall()
	}
	require.Equal(t, "the number of open attempts after the recovery", h.CountOpenAttempts(), siteGroupCount)
}

func TestStalledGroupsDoNotLimitTheAttemptsAtOthers(t *testing.T) {
	for name, isStalled := range map[string]func(group int) bool{
		"a few groups in a row": func(group int) bool { return group%10 < flow.MinStalledGroups-1 },
		"every second group":    func(group int) bool { return group%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			h := newSiteHarness(t)
			for index := range 4 * siteGroupCount {
				calls := h.runLoad(siteCallGap, func(link *Link) bool { return !isStalled(int(link.Node / 6)) })
				require.Equal(t, "the window is full", h.path.IsFull(), false)
				require.Equal(t, "the call is accepted", countAccepted(calls) == 1, !isStalled(index%siteGroupCount))
			}
		})
	}
}

func TestClientWithAFullWindowFindsTheGroupsThatAnswer(t *testing.T) {
	h := newSiteHarness(t)
	h.runLoad(3*time.Second, isNeverReachable)
	// The groups alternate in pairs, because the full window admits every tenth call.
	isInLiveGroup := func(link *Link) bool { return link.Node/6%4 < 2 && link.Node/6 != 0 }
	h.runLoad(pathOutage, isInLiveGroup)
	calls := h.runLoad(pathOutage, isInLiveGroup)
	require.Equal(t, "the number of accepted calls", countAccepted(calls), len(calls)/2)
}

func TestOneUnreachableGroupDoesNotKeepTheWindowSmall(t *testing.T) {
	h := newSiteHarness(t)
	h.runLoad(3*time.Second, isNeverReachable)
	h.serveRequests(2*AttemptTimeout, isNeverReachable)
	isInLiveGroup := func(link *Link) bool { return link.Node/6 != 0 }
	// A slow client alternates between the unreachable group and another. In the first round the window is still one.
	for round := range 10 {
		h.callCount = 0
		h.startNextCall()
		h.serveRequests(2*progressCheckInterval, isInLiveGroup)
		h.callCount = siteGroupCount - 1
		acceptedCount := countAccepted(h.runLoad(siteCallGap, isInLiveGroup))
		require.Equal(t, "the number of calls that are accepted at once", acceptedCount, min(round, 1))
		h.serveRequests(2*AttemptTimeout, isInLiveGroup)
	}
}

func TestQuickHandshakeEnlargesTheWindow(t *testing.T) {
	h := newSiteHarness(t)
	h.runLoad(3*time.Second, isNeverReachable)
	openCount := h.CountOpenAttempts()
	last := h.pool.GetGroup(siteGroupCount - 1)
	h.HandleClose(last.GetConnectedLink(0), syscall.ECONNRESET)
	link := last.OpenVoteLink(0, true)
	h.requireNoError(h.HandleConnect(link, link.Node, 0))
	h.endEvent()
	require.Equal(t, "the number of open attempts", h.CountOpenAttempts(), openCount+1)
}
