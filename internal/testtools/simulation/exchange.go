package simulation

import (
	"cmp"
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
	// alternatives is set if that verdict was inferred. It has every exchange that explains the verdict.
	alternatives []*exchange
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

// findUnusedMajority returns an exchange for c that has a majority of votes and no verdict, or nil. Calls may be
// identical, so an exchange that explains the result may have been paired with another verdict, which then moves.
func (s *service) findUnusedMajority(c *call) (found *exchange) {
	var explanations []*exchange
	for _, id := range slices.Sorted(maps.Keys(s.exchanges)) {
		e := s.exchanges[id]
		if e.isDecided && e.alternatives == nil || e.submission != c.submission || e.startEvent < c.startEvent || s.countVoters(e) < s.mesh.getMinQuorum() {
			continue
		}
		if e.proven&findCountedSigners(c.result) == 0 {
			explanations = append(explanations, e)
		} else if !e.isDecided {
			found = e
		}
	}
	return cmp.Or(pairVerdict(explanations, map[*exchange]bool{}), found)
}

// pairVerdict gives a verdict one of explanations, or returns nil. It is the search for an augmenting path in a bipartite matching.
func pairVerdict(explanations []*exchange, visited map[*exchange]bool) *exchange {
	for _, e := range explanations {
		if visited[e] {
			continue
		}
		visited[e] = true
		if !e.isDecided || pairVerdict(e.alternatives, visited) != nil {
			e.isDecided, e.alternatives = true, explanations
			return e
		}
	}
	return nil
}

func findCountedSigners(result *certificate.Result) (counted signerSet) {
	for _, signer := range result.Signers {
		if signer.Status == certificate.SignerStatusCounted {
			counted |= findSignerByKey(signer.PublicKey)
		}
	}
	return counted
}

func (s *service) countVoters(e *exchange) int {
	return s.mesh.countOwners(s.mesh.checker.locateRecord(e.key), func(owner *node) bool { return slices.Contains(e.voters, owner) })
}

// countReachedOwners implements decider. It counts only the votes on c's own
// certificate, for a request that left after c began.
func (s *service) countReachedOwners(c *call) int {
	if s.current == nil { // The verdict has waited for a lookup, or for further votes.
		s.current, s.isCurrentInferred = s.findUnusedMajority(c), true
	}
	m, e := s.mesh, s.current
	if e == nil || e.submission != c.submission || e.startEvent < c.startEvent {
		return 0
	}
	if !s.isCurrentInferred {
		pairVerdict(e.alternatives, map[*exchange]bool{e: true})
		e.alternatives = nil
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
