package collector

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const (
	siteGroupCount = 50
	// The slots of each group in the three sites.
	firstSite, secondSite, thirdSite quorum.Slots = 0b000011, 0b001100, 0b110000
	allSites                                      = firstSite | secondSite | thirdSite
	siteCallGap                                   = 100 * time.Millisecond
)

// siteHarness is a client that is connected to siteGroupCount groups of six, and calls them in turn.
type siteHarness struct {
	*harness
	callCount int
	// silentPeers is that of each vote.
	silentPeers quorum.Slots
}

// newSiteHarness gives each slot one host for all groups.
func newSiteHarness(t *testing.T) *siteHarness {
	h := &siteHarness{harness: newHarness(t, 6, 0)}
	var nodes []clientwire.Node
	for id := range topology.NodeID(6 * siteGroupCount) {
		nodes = append(nodes, clientwire.Node{ID: id, Endpoint: fmt.Sprintf("host-%d:%d", id%6, id), Site: topology.SiteID(1 + id%6/2)})
	}
	h.Directory.SetNodes(h.addressBookVersion, nodes)
	for group := range topology.GroupID(siteGroupCount) {
		for _, link := range h.Connect(group) {
			h.requireNoError(h.HandleConnect(link, link.Node, 0))
		}
		h.runCall(allSites)
	}
	return h
}

// newCutHarness returns a client that has found the third site silent, and the requests that it has sent there.
func newCutHarness(t *testing.T) (*siteHarness, []request) {
	h := newSiteHarness(t)
	h.silentPeers = thirdSite
	return h, h.runCall(firstSite | secondSite)
}

func (h *siteHarness) startNextCall() *testCall {
	call := new(testCall)
	call.Call = Call{
		Certificate: &certificate.Certificate{Key: certificate.Key{Committee: "payments", Epoch: 1}, Signatures: make([]certificate.Signature, 1)},
		Stripes:     topology.Stripes{topology.GroupID(h.callCount % siteGroupCount)},
		Deadline:    h.clock.Now().Add(time.Minute), Done: func(*certificate.Result, error) { call.isDone = true },
	}
	h.callCount++
	h.Start(&call.Call)
	h.endEvent()
	return call
}

// voteAt has the owners at slots endorse the requests so far, and returns the other requests.
func (h *siteHarness) voteAt(slots quorum.Slots) (unanswered []request) {
	for len(h.requests) > 0 {
		for _, to := range h.takeRequests() {
			if !slots.Has(int(to.link.Node % 6)) {
				unanswered = append(unanswered, to)
				continue
			}
			vote := h.buildEndorsement(to)
			vote.SilentPeers = h.silentPeers
			h.reply(to, vote)
		}
	}
	return unanswered
}

// runCall requires a verdict without any delay from the owners at slots, and returns the requests to the others.
func (h *siteHarness) runCall(slots quorum.Slots) (unanswered []request) {
	h.t.Helper()
	call := h.startNextCall()
	unanswered = h.voteAt(slots)
	h.requireReason(call, certificate.ReasonQuorumMet)
	h.advanceTime(siteCallGap)
	return unanswered
}

// runCalls returns the requests of the calls of duration that the owners at slots did not get.
func (h *siteHarness) runCalls(duration time.Duration, slots quorum.Slots) (unanswered []request) {
	h.t.Helper()
	for range duration / siteCallGap {
		unanswered = append(unanswered, h.runCall(slots)...)
	}
	return unanswered
}

func (h *siteHarness) takeThirdSitePings() []ping {
	pings := slices.DeleteFunc(h.pings, func(sent ping) bool { return !thirdSite.Has(int(sent.Node % 6)) })
	h.pings = nil
	return pings
}

func (h *siteHarness) echoPings(pings []ping) {
	for _, sent := range pings {
		h.reply(request{link: h.pool.GetGroup(topology.GroupID(sent.Node / 6)).GetConnectedLink(int(sent.Node % 6))}, new(clientwire.Ping))
	}
}

func TestSilentSiteGetsNoPacketInAnyGroupUntilItAnswers(t *testing.T) {
	h, queued := newCutHarness(t)
	h.resumingLinks = []*Link{queued[0].link, queued[1].link}
	require.Equal(t, "the number of requests to the silent site", len(h.runCalls(time.Minute, firstSite|secondSite)), 0)
	require.Equal(t, "the number of pings to it", len(h.takeThirdSitePings()), 0)
	h.endorse(queued[:1], clientwire.LoadNormal)
	h.silentPeers = 0
	h.runCalls(time.Second, firstSite|thirdSite)
	require.Equal(t, "the number of dials", len(h.links), 6*siteGroupCount)
}

func TestOneSilentOwnerDoesNotSilenceItsSite(t *testing.T) {
	h := newSiteHarness(t)
	for range 3 {
		require.Equal(t, "the number of requests to slot 5", len(h.runCall(allSites>>1)), 1)
	}
}

func TestOwnersBesideASilentSiteMayNotDecline(t *testing.T) {
	h, _ := newCutHarness(t)
	h.startNextCall()
	h.requireVoteRequests(4, 0)
}

func TestSilentSiteIsProbedWhileVotersHearIt(t *testing.T) {
	h, _ := newCutHarness(t)
	h.silentPeers = 0
	h.runCalls(3*linkpool.SiteProbeInterval, firstSite|secondSite)
	pings := h.takeThirdSitePings()
	require.Equal(t, "the number of pings to two owners in three intervals", len(pings), 6)
	h.echoPings(pings[:1])
	h.startNextCall()
	h.requireVoteRequests(4, 2)
}

func TestSilentSiteIsAskedAtOnceWhenAMajorityNeedsIt(t *testing.T) {
	t.Run("an owner abstains", func(t *testing.T) {
		h, _ := newCutHarness(t)
		call := h.startNextCall()
		h.abstain(h.voteAt(firstSite)[:1], noMajority)
		h.voteAt(thirdSite)
		h.requireReason(call, certificate.ReasonQuorumMet)
	})
	t.Run("a vote names another site", func(t *testing.T) {
		h, _ := newCutHarness(t)
		h.silentPeers = secondSite
		h.runCall(firstSite | thirdSite)
	})
}

func TestFalseReportsCannotHideASiteFromAnOverdueCall(t *testing.T) {
	h, _ := newCutHarness(t)
	h.runCalls(time.Minute, firstSite|secondSite)
	call := h.startNextCall()
	h.voteAt(0b000111)
	h.advanceTime(maxSkipTime - 1)
	require.Equal(t, "the number of packets to the silent site before maxSkipTime", len(h.takeRequests())+len(h.takeThirdSitePings()), 0)
	h.advanceTime(1)
	h.echoPings(h.takeThirdSitePings()[1:])
	h.advanceTime(progressCheckInterval)
	h.voteAt(0b100000)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestQueueNearTheClientCausesNoRequestToALostSite(t *testing.T) {
	h, _ := newCutHarness(t)
	h.runCalls(5*time.Second, firstSite|secondSite)
	for range 2 * siteGroupCount { // The second call to each group finds all links silent.
		h.startNextCall()
		h.advanceTime(siteCallGap / 2)
	}
	require.Equal(t, "the number of packets to the silent site", len(h.voteAt(firstSite|secondSite))+len(h.takeThirdSitePings()), 0)
}

func TestCongestedHostGetsNoFurtherPacketsInAnyGroup(t *testing.T) {
	h, _ := newCutHarness(t)
	h.startNextCall()
	late := h.voteAt(0b000111)
	h.advanceTime(queueDelay)
	h.endorse(late, clientwire.LoadNormal)

	h.pings = nil
	call := h.startNextCall()
	call.Retries = true
	stalled := h.voteAt(0b000111)
	h.stalledLinks = []*Link{stalled[0].link}
	h.advanceTime(linkpool.LinkTimeout / 2)
	require.Equal(t, "the numbers of pings, further requests and dials", []int{len(h.pings), len(h.takeRequests()), len(h.links)}, []int{0, 0, 6 * siteGroupCount})
	h.endorse(stalled, clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestRequestsToACongestedHostAreOptional(t *testing.T) {
	h := newSiteHarness(t)
	h.endorse(h.runCall(allSites>>1), clientwire.LoadNormal)
	for range 20 {
		h.startNextCall()
		late := h.voteAt(allSites >> 1)
		require.Equal(t, "IsOptional of the request to slot 5", late[0].message.(*clientwire.VoteRequest).IsOptional, true)
		h.advanceTime(queueDelay)
		h.endorse(late, clientwire.LoadNormal)
	}
}

func TestAllOwnersAreAskedWhenEverySiteFallsSilentTogether(t *testing.T) {
	h := newSiteHarness(t)
	for range 10 {
		h.startNextCall()
		h.requireVoteRequests(4, 2)
		h.advanceTime(siteCallGap)
	}
}

func TestHandshakesWithARestartedSiteAreSpread(t *testing.T) {
	h, queued := newCutHarness(t)
	h.resumingLinks = []*Link{queued[0].link, queued[1].link}
	h.runCalls(2*linkpool.MaxRedialSpread, firstSite|secondSite)
	oldLinks := h.links
	h.links, h.silentPeers = nil, 0
	// The restarted machines reset each old connection at its first packet.
	resetOldLink := func(link *Link) {
		if thirdSite.Has(int(link.Node%6)) && slices.Contains(oldLinks, link) {
			h.HandleClose(link, syscall.ECONNRESET)
		}
	}
	runCall := func() {
		call := h.startNextCall()
		for _, to := range h.requests {
			resetOldLink(to.link)
		}
		h.requests = slices.DeleteFunc(h.requests, func(to request) bool { return !to.link.IsOpen() })
		for _, to := range h.requests {
			h.requireNoError(h.HandleConnect(to.link, to.link.Node, 0))
		}
		h.voteAt(allSites)
		h.requireReason(call, certificate.ReasonQuorumMet)
		h.advanceTime(siteCallGap)
	}
	resetOldLink(queued[0].link)
	resetOldLink(queued[1].link)
	runCall()
	for _, sent := range h.takeThirdSitePings() {
		resetOldLink(h.pool.GetGroup(topology.GroupID(sent.Node / 6)).GetConnectedLink(int(sent.Node % 6)))
	}
	h.callCount-- // The next call goes to the same group.
	runCall()
	require.Equal(t, "the number of probes that dial", len(h.links), 2)
	h.requireNoError(h.HandleConnect(h.links[0], h.links[0].Node, 0))
	for range siteGroupCount {
		runCall()
	}
	require.Equal(t, "the number of dials after one call to each group", len(h.links), 2)
	for index := range linkpool.MaxRedialSpread / siteCallGap {
		if runCall(); index == linkpool.MaxRedialSpread/2/siteCallGap && (len(h.links) < siteGroupCount/2 || len(h.links) > 3*siteGroupCount/2) {
			t.Errorf("%d of %d owners were dialed in the middle of the spread, expected about half", len(h.links), 2*siteGroupCount)
		}
	}
	require.Equal(t, "the number of dials after MaxRedialSpread", len(h.links), 2*siteGroupCount)
}

func TestSkippedOwnersAreAskedWhenTheOthersDisagree(t *testing.T) {
	h, queued := newCutHarness(t)
	h.runCalls(time.Minute, firstSite|secondSite)
	for group := range topology.GroupID(siteGroupCount) {
		for slot := range thirdSite.All() {
			if link := h.pool.GetGroup(group).GetConnectedLink(slot); link != queued[0].link {
				h.HandleClose(link, syscall.ECONNRESET)
			}
		}
	}
	h.endorse(queued[:1], clientwire.LoadNormal) // The site has returned, so its redials are deferred.
	h.silentPeers = 0
	h.advanceTime(5 * time.Second)
	h.callCount = 1

	call := h.startNextCall()
	liar := h.voteAt(allSites &^ 1)[0]
	falseVote := h.buildEndorsement(liar)
	falseVote.Threshold++
	h.reply(liar, falseVote)
	for _, to := range h.requests {
		h.requireNoError(h.HandleConnect(to.link, to.link.Node, 0))
	}
	h.voteAt(thirdSite)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestDisagreementProbesASilentSiteForTheNextAttempt(t *testing.T) {
	h, _ := newCutHarness(t)
	h.runCalls(time.Minute, firstSite|secondSite)
	runCallWithLiar := func() *testCall {
		call := h.startNextCall()
		for liars := h.voteAt(allSites &^ 1); len(liars) > 0; liars = h.voteAt(allSites &^ 1) {
			falseVote := h.buildEndorsement(liars[0])
			falseVote.Threshold, falseVote.SilentPeers = 2, thirdSite
			h.reply(liars[0], falseVote)
		}
		return call
	}
	h.requireReason(runCallWithLiar(), certificate.ReasonNoMajority)
	h.echoPings(h.takeThirdSitePings())
	h.requireReason(runCallWithLiar(), certificate.ReasonQuorumMet)
}
