package witness

import (
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/metadata"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Server is this node's role as a witness: it stores other nodes' reports, and returns them.
type Server struct {
	host         *host.Host
	observations metadata.Observations
}

// NewServer returns a Server that keeps the reports in observations.
func NewServer(h *host.Host, observations metadata.Observations) *Server {
	return &Server{host: h, observations: observations}
}

// HandleReport stores m. It answers a report that is lower than the stored one.
func (s *Server) HandleReport(from host.Peer, m *wire.Report) {
	progress := wire.Progress{Incarnation: m.Incarnation, Position: m.End.Position}
	if progress.IsBefore(s.observations.GetObserved(from.Node)) {
		// The report was reordered, or its sender was resumed from a memory snapshot.
		s.sendObservations(from, 0)
	}
	s.observations.Join(wire.Observation{Node: from.Node, Progress: progress})
}

// HandleQuery answers m. Only an active process gets the answer at another address than its node's.
func (s *Server) HandleQuery(from host.Peer, m *wire.WitnessQuery) {
	if !m.Active {
		from = from.WithoutLink()
	}
	s.sendObservations(from, m.ID)
}

// HandleConnection tells a peer that has connected what this node has observed of it.
func (s *Server) HandleConnection(peer host.Peer) {
	if s.observations.Has(peer.Node) {
		s.sendObservations(peer, 0)
	}
}

// SendObservationsToPeers tells the other owners of this group what this node has observed of them.
func (s *Server) SendObservationsToPeers() {
	for slot := range s.host.GetOtherOwners().All() {
		s.sendObservations(s.host.GetOwner(s.host.GetGroup(), slot), 0)
	}
}

// sendObservations returns the highest reports of a node's group to that node.
func (s *Server) sendObservations(to host.Peer, id wire.RequestID) {
	h, group := s.host, s.host.GetLayout().Group(to.Node)
	reply := &wire.WitnessReply{ID: id, GroupCount: uint32(h.GetRegistry().GroupCount())}
	for _, observation := range s.observations.List() {
		if h.GetLayout().Group(observation.Node) == group {
			reply.Observations = append(reply.Observations, observation)
		}
	}
	if group == h.GetGroup() {
		reply.Fenced = h.GetVector()[h.GetLayout().Slot(to.Node)]
	}
	h.Send(to, reply)
}
