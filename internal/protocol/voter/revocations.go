package voter

import (
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// SentRevocations has the minimum key generations that one connection has carried. The zero value is empty.
type SentRevocations struct {
	minGenerations map[topology.NodeID]topology.KeyGeneration
}

// sendLookupReply never lowers a generation that session has sent, because the client would take that for the
// withdrawal of a false report. A connection outlives a recovery in place, which may lose a revocation.
func sendLookupReply(session Session, reply *clientwire.LookupReply) {
	sent := session.GetSentRevocations()
	for index := range reply.Nodes {
		node := &reply.Nodes[index]
		if node.MinKeyGeneration = max(node.MinKeyGeneration, sent.minGenerations[node.ID]); node.MinKeyGeneration == 0 {
			continue
		}
		if sent.minGenerations == nil {
			sent.minGenerations = map[topology.NodeID]topology.KeyGeneration{}
		}
		sent.minGenerations[node.ID] = node.MinKeyGeneration
	}
	session.Send(reply)
}

// announceRevocations precedes a vote, so that no client counts it together with one that this owner knows to be
// revoked. The version in the vote cannot ensure that, because address books may diverge.
func (v *Voter) announceRevocations(session Session) {
	h, sent := v.host, session.GetSentRevocations()
	for slot := range h.Layout.Replicas {
		if node := h.Layout.Owner(h.Group, slot); v.log.Members.GetBookKeys(node).MinGeneration > sent.minGenerations[node] {
			reply := v.newLookupReply(&clientwire.Lookup{ID: clientwire.AnnouncementID})
			reply.Nodes = ListKnownNodes(v.log, h.Layout.ListOwners(h.Group))
			sendLookupReply(session, reply)
			return
		}
	}
}
