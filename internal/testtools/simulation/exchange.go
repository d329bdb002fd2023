package simulation

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// exchange is what the network carried for one request ID of a service. The checker
// judges the collector by it, and reads none of the collector's own state.
type exchange struct {
	submission
	// startEvent is the event in which the first request left.
	startEvent uint64
	// voters are the nodes whose votes have reached the service.
	voters []*node
	// proven are the signers whose proofs have reached the service.
	proven signerSet
	// served is the coordinator's call, once its response has reached the service.
	served *call
	// isDecided means that a verdict has used the votes.
	isDecided bool
	// provenAtAudit is set only for an audit that no vote has caused. It has, for each exchange whose verdict
	// the audit may have fixed, proven at that time. It applies only to a verdict that a reply to this audit delivers.
	provenAtAudit map[*exchange]signerSet
}

type exchangeLog struct {
	exchanges map[clientwire.RequestID]*exchange
	// current is the exchange whose reply the collector is handling, or nil.
	current *exchange
	// isCurrentInferred means that current lasts only for the check of one verdict.
	isCurrentInferred bool
	signedVotes       []*signedVote
}

// observeRequest returns the submission of the open call whose certificate is being sent.
func (s *service) observeRequest(id clientwire.RequestID, sent *certificate.Certificate) submission {
	index := slices.IndexFunc(s.openCalls, func(c *call) bool {
		return c.key == sent.Key && c.digest == sent.HeadDigest && slices.Equal(c.buildCertificate().Signatures, sent.Signatures)
	})
	if index < 0 {
		reportViolation("the client's contract", "%s sent a certificate for %s that no open call has", s, sent.Key)
	}
	if s.exchanges[id] == nil {
		s.exchanges[id] = &exchange{submission: s.openCalls[index].submission, startEvent: s.mesh.eventCount}
	}
	return s.openCalls[index].submission
}

// observeAudit continues, under a new ID, the exchange whose votes caused the audit.
// The verdict is fixed by then, so later replies to the old ID belong to neither.
func (s *service) observeAudit(id clientwire.RequestID) {
	if s.current != nil && s.current.provenAtAudit == nil {
		s.exchanges[id] = new(*s.current)
	} else { // The audit precedes a re-check, or follows a lookup or a timeout.
		s.exchanges[id] = &exchange{provenAtAudit: s.collectUnusedMajorities()}
	}
	s.mesh.mark(auditedGroup)
}

// collectUnusedMajorities returns the proven signers of each exchange that has a majority of votes and no verdict.
func (s *service) collectUnusedMajorities() map[*exchange]signerSet {
	proven := map[*exchange]signerSet{}
	for _, e := range s.exchanges {
		if !e.isDecided && len(e.voters) >= s.mesh.layout.Majority() {
			proven[e] = e.proven
		}
	}
	return proven
}

func (s *service) observeResponse(id clientwire.RequestID, served *call) {
	s.current = s.exchanges[id]
	s.current.served = served
}

func (s *service) observeReply(sender *node, message clientwire.Message) {
	m := s.mesh
	if m.trace != nil {
		m.logf("%s > %s %T %s", sender.id, s, message, byteArrayPattern.ReplaceAllString(fmt.Sprintf("%+v", message), "…"))
	}
	switch reply := message.(type) {
	case *clientwire.Vote:
		s.current = s.exchanges[reply.ID]
		if !slices.Contains(s.current.voters, sender) {
			s.current.voters = append(s.current.voters, sender)
		}
		s.checkSignedVote(sender, reply)
		m.markIf(obsoleteVote, reply.Vector[m.layout.Slot(sender.id)] < sender.incarnation)
	case *clientwire.Proofs:
		for _, proof := range reply.Evidence {
			s.exchanges[reply.ID].proven |= findSignerByKey(proof.PublicKey)
		}
	}
}

// findUnusedMajority returns one of candidates for c that has a majority of votes and no verdict, or nil. Calls
// may be identical, so it prefers the earliest that explains the result, which leaves most to the others.
func (s *service) findUnusedMajority(c *call, candidates map[*exchange]signerSet) (found *exchange) {
	for _, id := range slices.Sorted(maps.Keys(s.exchanges)) {
		e := s.exchanges[id]
		proven, isCandidate := candidates[e]
		if !isCandidate || e.submission != c.submission || e.startEvent < c.startEvent || e.isDecided || s.countVoters(e) < s.mesh.layout.Majority() {
			continue
		}
		found = e
		if !slices.ContainsFunc(c.result.Signers, func(signer certificate.SignerResult) bool {
			return signer.Status == certificate.SignerStatusCounted && proven&findSignerByKey(signer.PublicKey) != 0
		}) {
			break
		}
	}
	return found
}

func (s *service) countVoters(e *exchange) int {
	return s.mesh.countOwners(s.mesh.checker.locateRecord(e.key), func(owner *node) bool { return slices.Contains(e.voters, owner) })
}

// countReachedOwners implements decider. It counts only the votes on c's own
// certificate, for a request that left after c began.
func (s *service) countReachedOwners(c *call) int {
	if s.current == nil { // The verdict has waited for a lookup, or for further votes.
		s.current, s.isCurrentInferred = s.findUnusedMajority(c, s.collectUnusedMajorities()), true
	} else if candidates := s.current.provenAtAudit; candidates != nil {
		s.current, s.isCurrentInferred = s.findUnusedMajority(c, candidates), true
		if s.current != nil {
			s.current.proven = candidates[s.current]
		}
	}
	m, e := s.mesh, s.current
	if e == nil || e.submission != c.submission || e.startEvent < c.startEvent {
		return 0
	}
	e.isDecided = true
	if served := e.served; served != nil && served.result.Verdict == c.result.Verdict {
		m.mark(coordinatedVerdict)
		return served.reachedCount
	}
	m.markIf(directVerdict, s.host == nil)
	m.markIf(forwardedVerdict, s.host != nil)
	m.markIf(votesAfterCoordinator, s.collector.IsCoordinated)
	return s.countVoters(e)
}

// getProvenSigners implements decider.
func (s *service) getProvenSigners() signerSet {
	if s.current == nil {
		return 0
	}
	return s.current.proven
}
