package recovery

import (
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/metadata"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Server answers the reservations and fences of this node's peers.
type Server struct {
	host       *host.Host
	log        *registrylog.Log
	boot       wire.BootID
	membership metadata.Membership
	recovery   *Recovery
	reporter   *witness.Reporter
}

// NewServer returns a Server whose replies describe own, this node's recovery, and the last report of reporter.
func NewServer(own *Recovery, reporter *witness.Reporter) *Server {
	return &Server{host: own.host, log: own.log, boot: own.boot, membership: own.membership, recovery: own, reporter: reporter}
}

// HandleReserve serves step 2 of the recovery of the peer at slot.
func (s *Server) HandleReserve(from host.Peer, slot int, m *wire.Reserve) {
	s.membership.RaiseReserved(slot, m.Incarnation)
	progress := s.membership.GetProgress()
	if s.host.IsActive() {
		progress.Position = s.reporter.GetReportedEnd()
	}
	s.host.SendWhenDurable(from.WithoutLink(), &wire.ReserveReply{
		ID:           m.ID,
		Incarnation:  s.recovery.incarnation,
		State:        s.membership.GetGroupState(),
		IsComplete:   s.recovery.IsComplete(),
		KnownStale:   s.membership.IsKnownStale(),
		DiskProgress: progress,
	})
}

// HandleFence serves step 3 of the recovery of the peer at slot. Its reply has the state
// that the peer must join, and the end of the log that it must copy.
func (s *Server) HandleFence(from host.Peer, slot int, m *wire.Fence) {
	h := s.host
	s.membership.RaiseFenced(slot, m.Incarnation)
	h.SendWhenDurable(from, &wire.FenceReply{
		Dependency:  h.DependOn(h.GetRegistry().Size()),
		ID:          m.ID,
		Incarnation: s.recovery.incarnation,
		State:       s.membership.GetGroupState(),
		Acceptor:    s.log.GetAcceptorState(),
		Proofs:      s.log.ListUnloggedProofs(),
		AddressBook: s.log.GetSignedAddressBook(),
		End:         wire.Cursor{Boot: s.boot, Position: h.GetStore().GetEnd()},
		KnownStale:  s.membership.IsKnownStale(),
	})
}
