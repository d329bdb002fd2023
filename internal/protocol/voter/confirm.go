package voter

import (
	"bytes"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
)

// isConfirmingOwner reports whether node confirms its votes for a collector that may assume too
// small a group. Such a collector asks only the first owners of the true group, and every
// minority that it could take for a majority includes a confirming owner. In groups of five,
// those are node-0 and node-1.
func isConfirmingOwner(layout topology.Layout, node topology.NodeID) bool {
	for assumed := (topology.Layout{Replicas: 1}); assumed.Majority() < layout.Majority(); assumed.Replicas++ {
		if node <= assumed.Owner(layout.Group(node), assumed.Replicas-assumed.Majority()) {
			return true
		}
	}
	return false
}

// confirmingSession is the session of one request. It withholds the vote until this owner has
// coordinated the same verdict with a true majority. It implements intake.Responder.
type confirmingSession struct {
	Session
	voter   *Voter
	arrival time.Time
	request intake.Request
	vote    clientwire.Vote
}

// addConfirmation returns the session through which to answer m.
func (v *Voter) addConfirmation(session Session, client string, m *clientwire.VoteRequest) Session {
	if m.ID.HasCheckedGroupSize() || !isConfirmingOwner(v.host.GetLayout(), v.host.GetID()) {
		return session
	}
	s := &confirmingSession{Session: session, voter: v, arrival: v.host.Now()}
	s.request = intake.Request{Certificate: m.Certificate, Client: client, Responder: s}
	s.request.Certificate.Signatures = slices.Clone(m.Certificate.Signatures)
	return s
}

func (s *confirmingSession) Send(message clientwire.Message) {
	vote, isVote := message.(*clientwire.Vote)
	if !isVote || vote.Verdict == certificate.VerdictHold {
		s.Session.Send(message)
		return
	}
	s.vote = *vote
	s.vote.Marks, s.vote.Signers, s.vote.Attestation = slices.Clone(vote.Marks), bytes.Clone(vote.Signers), bytes.Clone(vote.Attestation)
	s.request.WaitTime = s.voter.host.Now().Sub(s.arrival)
	s.voter.coordinator.Verify(&s.request)
}

func (s *confirmingSession) Respond(result *certificate.Result) {
	switch result.Verdict {
	case s.vote.Verdict:
		s.vote.Load = max(s.vote.Load, s.request.GetLoad())
		s.Session.Send(&s.vote)
	case certificate.VerdictHold:
		s.sendAbstention(result.Reason)
	default: // a new fact has changed the verdict, and the next vote reflects it
		s.sendAbstention(certificate.ReasonNoMajority)
	}
}

func (s *confirmingSession) Redirect(topology.GroupID, time.Time) {
	s.sendAbstention(certificate.ReasonNoMajority)
}

func (s *confirmingSession) sendAbstention(reason certificate.Reason) {
	s.Session.Send(&clientwire.Abstention{ID: s.vote.ID, Load: s.request.GetLoad(), Reason: reason})
}
