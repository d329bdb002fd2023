// Package voter serves the vote protocol of package clientwire at a verifier:
// requests for its vote (voter.go), audits (audit.go) and lookups (lookup.go).
package voter

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/replica"
)

// Session is one client's connection. Its methods run on the event loop and do not block.
type Session interface {
	// Authorize returns the identity that a request counts for, or why it is rejected.
	// onBehalfOf is empty unless a verifier asks for one of its own clients.
	Authorize(onBehalfOf string) (client string, err error)
	// Send transmits message, and does not retain it.
	Send(message clientwire.Message)
}

// Voter is the state machine behind all sessions of a verifier.
type Voter struct {
	host        *host.Host
	log         *registrylog.Log
	replica     *replica.Replica
	coordinator *coordinator.Coordinator

	// These are reused, so that a request allocates nothing.
	decoder     clientwire.Decoder
	idleBallots reuse.FreeList[ballot]
}

// New returns the voter of one start of a verifier.
func New(h *host.Host, log *registrylog.Log, owner *replica.Replica, requests *coordinator.Coordinator) *Voter {
	return &Voter{host: h, log: log, replica: owner, coordinator: requests}
}

// HandleFrame processes one request. After an error the caller must close the session.
func (v *Voter) HandleFrame(session Session, frame []byte) error {
	message, err := v.decoder.Decode(frame)
	if err != nil {
		return err
	}
	return v.HandleMessage(session, message)
}

// HandleMessage is HandleFrame for a request that the caller has decoded.
func (v *Voter) HandleMessage(session Session, message clientwire.Message) error {
	switch m := message.(type) {
	case *clientwire.VoteRequest:
		v.handleVoteRequest(session, m)
	case *clientwire.AuditRequest:
		if _, isAuthorized := authorize(session, m.ID, ""); isAuthorized {
			v.handleAudit(session, m)
		}
	case *clientwire.Lookup:
		if _, isAuthorized := authorize(session, m.ID, ""); isAuthorized {
			v.handleLookup(session, m)
		}
	default:
		return fmt.Errorf("the client sent the reply %T", message)
	}
	return nil
}

// authorize rejects the request with id unless the session may make it.
func authorize(session Session, id clientwire.RequestID, onBehalfOf string) (client string, isAuthorized bool) {
	client, err := session.Authorize(onBehalfOf)
	if err != nil {
		session.Send(&clientwire.Abstention{ID: id, Rejection: err.Error()})
	}
	return client, err == nil
}

func (v *Voter) handleVoteRequest(session Session, m *clientwire.VoteRequest) {
	client, isAuthorized := authorize(session, m.ID, m.Client)
	if !isAuthorized {
		return
	}
	if err := validateRequest(m); err != nil {
		session.Send(&clientwire.Abstention{ID: m.ID, Rejection: err.Error()})
		return
	}
	b := v.idleBallots.Take()
	spareSignatures := b.Certificate.Signatures
	*b = ballot{voter: v, session: session, id: m.ID}
	b.Request = coordinator.Request{Certificate: m.Certificate, Repair: m.Repair, IncludeReceipt: m.IncludeReceipt, Client: client, Responder: b, Voter: b}
	b.AttemptID = uint64(m.ID)
	m.Certificate.Signatures, m.Repair.Proofs = spareSignatures, nil // the decoder must not overwrite the ballot's
	v.coordinator.Verify(&b.Request)
}

func validateRequest(m *clientwire.VoteRequest) error {
	if count := len(m.Repair.Proofs); count > certificate.MaxMembers {
		return fmt.Errorf("the request has %d proofs, at most %d are allowed", count, certificate.MaxMembers)
	}
	return m.Certificate.Validate()
}

// ballot is an open request for a vote. It implements coordinator.Responder and coordinator.Voter.
type ballot struct {
	coordinator.Request
	voter   *Voter
	session Session
	id      clientwire.RequestID
}

// Tick does periodic work.
func (v *Voter) Tick() { v.idleBallots.TrimIfDue(v.host.Now) }

func (b *ballot) finish(reply clientwire.Message) {
	b.session.Send(reply)
	b.session, b.Repair.Proofs = nil, nil
	b.voter.idleBallots.Add(b)
}

func (b *ballot) SendProofs(proofs []certificate.Evidence) {
	b.session.Send(&clientwire.Proofs{ID: b.id, Evidence: proofs})
}

func (b *ballot) SendVote(vote *clientwire.Vote) {
	vote.ID, vote.Load = b.id, b.GetLoad()
	b.finish(vote)
}

func (b *ballot) Respond(hold *certificate.Result) {
	b.finish(&clientwire.Abstention{ID: b.id, Load: b.GetLoad(), Reason: hold.Reason})
}

func (b *ballot) Redirect(group topology.GroupID, _ time.Time) {
	if group == b.voter.host.Group {
		b.finish(&clientwire.Abstention{ID: b.id, Reason: certificate.ReasonNoMajority})
	} else {
		b.finish(&clientwire.Abstention{ID: b.id, IsMisrouted: true})
	}
}
