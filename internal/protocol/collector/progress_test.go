package collector

import (
	"crypto/ed25519"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestSilentOwnerDoesNotPreventARedial(t *testing.T) {
	h := newConnectedHarness(t)
	for slot := range 2 {
		for range 4 { // the backoff then exceeds progressCheckInterval
			h.HandleClose(h.pool.GetGroup(0).OpenVoteLink(slot, true), syscall.ECONNRESET)
		}
	}
	call := h.startCall(false, time.Minute)
	h.endorse(h.takeRequests()[:2], clientwire.LoadNormal)
	h.advanceTime(progressCheckInterval)
	h.endorse(h.takeRequests(), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestOnlyStalledLinksAreReplaced(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	for _, to := range h.takeRequests()[:3] {
		h.stalledLinks = append(h.stalledLinks, to.link)
	}
	h.advanceTime(linkpool.MinStallTime)
	requests := h.takeRequests()
	require.Equal(t, "the number of repeated requests", len(requests), 3)
	h.endorse(requests, clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestGroupWithoutLinksTakesDescriptorsFromAnIdleOne(t *testing.T) {
	for _, hasIdleGroup := range []bool{true, false} {
		h := newHarness(t, testReplicas, 1)
		h.Refresh(func(error) {})
		h.answerLookups(h.takeRequests())
		if hasIdleGroup {
			for _, link := range h.Connect(1) {
				h.requireNoError(h.HandleConnect(link, link.Node, 0))
			}
		}
		call := h.startCall(false, time.Minute)
		requests := h.takeRequests()
		h.endorse(requests[:1], clientwire.LoadNormal)
		for _, to := range requests[1:] {
			h.HandleClose(to.link, syscall.EMFILE)
			h.endEvent()
		}
		if !hasIdleGroup {
			requireError(t, call, syscall.EMFILE)
			continue
		}
		require.Equal(t, "the idle group's link count", h.pool.GetGroup(1).CountOpenLinks(), 3)
		h.advanceTime(linkpool.DescriptorReleaseDelay)
		h.endorse(h.takeRequests(), clientwire.LoadNormal)
		h.requireReason(call, certificate.ReasonQuorumMet)
	}
}

func TestProofFromAnotherMeshBlocksNoVote(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for mesh, isAccepted := range map[string]bool{"rehearsal": true, "production": false} {
		h := newConnectedHarness(t)
		call := h.startCall(false, time.Minute)
		signed := call.Certificate
		signed.Signatures = nil
		signed.Sign("production", key)
		var statements [2]certificate.Statement
		for index := range statements {
			other := certificate.Certificate{Key: signed.Key, HeadDigest: certificate.Digest{byte(index)}}
			other.Sign(mesh, key)
			statements[index] = certificate.Statement{HeadDigest: other.HeadDigest, Signature: other.Signatures[0].Signature}
		}
		proof := certificate.NewEvidence(mesh, signed.Signatures[0].PublicKey, signed.Key, statements[0], statements[1])
		requests := h.takeRequests()
		h.reply(requests[0], &clientwire.Proofs{ID: requests[0].id, Evidence: []certificate.Evidence{proof}})
		h.endorse(requests[1:], clientwire.LoadNormal)
		require.Equal(t, "acceptance after a proof from "+mesh, call.isDone && call.result.Verdict == certificate.VerdictAccept, isAccepted)
	}
}

func TestRefusalOmitsAMarkOnlyIfAMajorityLacksIt(t *testing.T) {
	for voteCount, expected := range map[int]certificate.Reason{3: certificate.ReasonQuorumLost, 4: certificate.ReasonBelowThreshold} {
		h := newConnectedHarness(t)
		call := h.startCall(false, time.Minute)
		for index, to := range h.takeRequests()[:voteCount] {
			vote := h.buildEndorsement(to)
			vote.Verdict, vote.Reason, vote.Threshold = certificate.VerdictRefuse, certificate.ReasonBelowThreshold, 2
			if index == 0 {
				vote.Marks = []certificate.Digest{call.Certificate.HeadDigest}
			}
			h.reply(to, vote)
		}
		h.advanceTime(markComparisonTimeout)
		h.requireReason(call, expected)
	}
}

func TestRefusalAwaitsASlowOwnerThatRulesOutAMark(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	for index, to := range h.takeRequests()[:4] {
		vote := h.buildEndorsement(to)
		vote.Verdict, vote.Reason, vote.Threshold = certificate.VerdictRefuse, certificate.ReasonBelowThreshold, 2
		switch index {
		case 0:
			vote.Marks = []certificate.Digest{call.Certificate.HeadDigest}
		case 3:
			h.advanceTime(200 * time.Millisecond)
		}
		h.reply(to, vote)
	}
	h.requireReason(call, certificate.ReasonBelowThreshold)
}

func TestIdleCoordinatorLinkGivesUpItsDescriptor(t *testing.T) {
	for _, cause := range []error{syscall.EMFILE, &net.DNSError{Err: "dial udp: socket: " + syscall.EMFILE.Error()}} {
		h := newHarness(t, testReplicas, 1)
		h.Refresh(func(error) {})
		h.answerLookups(h.takeRequests())
		idle := h.pool.GetOrAddGroup(1, topology.Layout{Replicas: testReplicas}).OpenVerifyLink(0)
		h.requireNoError(h.HandleConnect(idle, idle.Node, 0))
		h.startCall(false, time.Minute)
		for _, to := range h.takeRequests()[1:] {
			h.HandleClose(to.link, cause)
			h.endEvent()
		}
		require.Equal(t, "the idle link is closed", !idle.IsOpen(), true)
	}
}

func TestIdleClientRefreshesItsDirectory(t *testing.T) {
	h := newHarness(t, testReplicas, 1)
	countRequests := func() int {
		h.advanceTime(directory.MaxRefreshInterval)
		h.RefreshIfStale()
		return len(h.takeRequests())
	}
	require.Equal(t, "requests before the first use", countRequests(), 0)
	h.Refresh(func(error) {})
	h.answerLookups(h.takeRequests())
	require.Equal(t, "requests after an idle period", countRequests(), 1)
}
