package records

import (
	"math"

	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Server answers the merges and reads of coordinators.
type Server struct {
	host         *host.Host
	log          *registrylog.Log
	loader       *Loader
	merger       *Merger
	isServingKey func(storage.Key) bool

	// mergeReply is reused, so that a merge allocates nothing.
	mergeReply   wire.MergeReply
	endorsements endorsementRun
}

// NewServer returns a Server that answers only for keys that satisfy isServingKey.
func NewServer(h *host.Host, log *registrylog.Log, loader *Loader, merger *Merger, isServingKey func(storage.Key) bool) *Server {
	return &Server{host: h, log: log, loader: loader, merger: merger, isServingKey: isServingKey}
}

// Prefetch starts to load the memory that handling message will need.
func (s *Server) Prefetch(message wire.Encoded) {
	if key, isMerge := wire.PeekMergeKey(message); isMerge {
		s.host.GetStore().Prefetch(key)
		prefetch.Value(s.host.FindEpoch(key))
	}
}

// HandleMerge answers a coordinator of this group, unless the node does not serve m.Key.
func (s *Server) HandleMerge(from host.Peer, m *wire.Merge) {
	epoch := s.host.FindEpoch(m.Key)
	if epoch == nil || !s.isServingKey(m.Key) {
		return
	}
	if stored := s.loader.FindCachedRecord(m.Key); stored != nil {
		s.answerMerge(from, epoch, m, stored)
		return
	}
	retained := wire.Clone(m)
	s.loader.LoadRecordLater(m.Key, func(stored *record.Record) { s.answerMerge(from, epoch, retained, stored) })
}

// answerMerge joins m into stored, and replies once the result is durable.
func (s *Server) answerMerge(from host.Peer, epoch *registry.Epoch, m *wire.Merge, stored *record.Record) {
	h := s.host
	if !s.isServingKey(m.Key) || h.IsBacklogged() {
		return
	}
	s.mergeReply = wire.MergeReply{ID: m.ID}
	reply := &s.mergeReply
	if !epoch.IsPruned(m.Key.Round) {
		reply.Proofs = s.log.ListMemberProofs(epoch, s.log.GetUnlogged(epoch)&m.Statements.Members&^m.Unlogged)
		// The owner endorses only if the sender knew every registry entry about this epoch that
		// the owner has. A coordinator that was behind pulls them, and merges again.
		result := s.merger.MergeRecord(&Submission{
			Epoch: epoch, Round: m.Key.Round, Statements: &m.Statements, Conflicts: m.Conflicts, Unlogged: m.Unlogged,
			Client: m.Client, MayEndorse: m.Checkpoint.Size == epoch.Version,
		}, stored, nil)
		reply.Endorsed, reply.Marks, reply.Conflicts = result.IsEndorsed, result.Marks, result.Conflicts
	}
	if reply.Endorsed && len(reply.Marks) == 0 && len(reply.Conflicts) == 0 && len(reply.Proofs) == 0 {
		s.addEndorsement(from, m.ID)
		return
	}
	reply.Dependency = h.DependOn(epoch.Version)
	s.sendMergeReply(from)
}

func (s *Server) sendMergeReply(to host.Peer) {
	s.mergeReply.Vector = s.host.GetVector()
	s.host.SendWhenDurable(to, &s.mergeReply)
}

// endorsementRun is a coordinator's consecutive merges, from the current batch of
// events, whose replies would report an endorsement and nothing else.
type endorsementRun struct {
	to    host.Peer
	first wire.RequestID
	count int
}

func (s *Server) addEndorsement(to host.Peer, id wire.RequestID) {
	run := &s.endorsements
	if run.count == 0 || run.count > math.MaxUint8 || to != run.to || id != run.first+wire.RequestID(run.count) {
		s.SendEndorsements()
		run.to, run.first = to, id
	}
	run.count++
}

// SendEndorsements answers the current endorsementRun with one reply. Its vector may be newer than
// the first merge, which can only make the coordinator discard more replies.
func (s *Server) SendEndorsements() {
	if run := &s.endorsements; run.count > 0 {
		s.mergeReply = wire.MergeReply{Dependency: s.host.DependOn(0), ID: run.first, RepeatCount: uint8(run.count - 1), Endorsed: true}
		s.sendMergeReply(run.to)
		run.count = 0
	}
}

// HandleRead answers with the record at m.Key, unless the node does not serve that key.
func (s *Server) HandleRead(from host.Peer, m *wire.Read) {
	h := s.host
	epoch := h.FindEpoch(m.Key)
	if epoch == nil {
		return
	}
	s.loader.LoadRecordLater(m.Key, func(stored *record.Record) {
		if !s.isServingKey(m.Key) {
			return
		}
		// The reader may run on an old disk, and needs the whole log to know whether its caller is revoked.
		reply := &wire.ReadReply{Dependency: h.DependOn(h.GetRegistry().Size()), ID: m.ID, Vector: h.GetVector()}
		if !epoch.IsPruned(m.Key.Round) {
			reply.Record = *stored
		}
		h.SendWhenDurable(from, reply)
	})
}
