package catchup

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Server lists this node's highest rounds for peers that recover.
type Server struct {
	host *host.Host
	boot wire.BootID
	// servedRoundQueries has the peers whose RoundQuery is being read from disk.
	servedRoundQueries quorum.Slots
}

// NewServer returns the Server of the start boot.
func NewServer(h *host.Host, boot wire.BootID) *Server { return &Server{host: h, boot: boot} }

// HandleQuery lists the store's spaces, not the registry's epochs: a salvaged store may hold
// records of an epoch that its registry log has lost.
func (s *Server) HandleQuery(from host.Peer, slot int, m *wire.RoundQuery) {
	h := s.host
	if m.End.Boot != s.boot || m.End.Position > h.GetDurableEnd() || s.servedRoundQueries.Has(slot) {
		return
	}
	s.servedRoundQueries |= bitset.Only(slot)
	var spaces []storage.SpaceSummary
	var err error
	h.GetEnvironment().Offload(host.WorkCopy, func() {
		spaces, _, err = h.GetStore().ListSpaces(m.End.Position, m.FirstSpace, host.FirstMetadataSpace-1, maxRoundPageCount)
	}, func() {
		s.servedRoundQueries &^= bitset.Only(slot)
		if err != nil {
			h.Fail(fmt.Errorf("list the key spaces for %s: %w", from.Node, err))
			return
		}
		reply := &wire.RoundReply{Dependency: h.DependOn(h.GetRegistry().Size()), ID: m.ID, FirstSpace: m.FirstSpace}
		for _, space := range spaces {
			reply.HighestKeys = append(reply.HighestKeys, storage.Key{Space: space.Space, Round: space.HighestRound})
		}
		h.Send(from, reply)
	})
}
