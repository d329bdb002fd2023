package coordinator

import (
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/replica"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Transferrer lists the statements that requests leave without a record, and moves them to the group that now owns their
// key, which gets any conflicting statement. A key moves when its epoch is compacted, and then with each added or drained group.
type Transferrer struct {
	host    *host.Host
	replica *replica.Replica
	// placementVersion is the registry's when unchecked was filled, or 0 after a recovery, which may have copied such statements.
	placementVersion uint64
	// unchecked has the listed keys that have not been located since.
	unchecked []certificate.Key
	transfers []*transfer
}

// transfer has the keys that wait for one group, and the open request to it, if there is one.
type transfer struct {
	group    topology.GroupID
	keys     []certificate.Key
	request  *wire.Statements
	answered quorum.Slots
	nextSend time.Time
}

// HasPendingTransfer reports whether a listed statement may belong to another group that has not confirmed it.
func (s *Transferrer) HasPendingTransfer() bool {
	state := s.host.Registry
	if s.placementVersion != state.GetPlacementVersion() {
		return state.GroupCount() > 1 && !s.replica.GetStatements().IsEmpty()
	}
	return len(s.unchecked) > 0 || len(s.transfers) > 0
}

func (s *Transferrer) isBusy() bool { return len(s.unchecked) > 0 && s.replica.IsServing() }

func (s *Transferrer) driveTransfers() {
	h := s.host
	if !s.replica.IsServing() || h.Registry.GroupCount() == 1 {
		s.placementVersion, s.unchecked, s.transfers = 0, nil, nil
		return
	}
	if version := h.Registry.GetPlacementVersion(); version != s.placementVersion {
		s.placementVersion, s.unchecked, s.transfers = version, s.replica.GetStatements().ListKeys(), nil
	}
	count := min(len(s.unchecked), maxLocatedKeysPerTick)
	for _, key := range s.unchecked[:count] {
		s.queueIfMoved(key)
	}
	if s.unchecked = s.unchecked[count:]; len(s.unchecked) == 0 {
		s.unchecked = nil
	}
	for _, t := range s.transfers {
		s.advanceTransfer(t)
	}
	s.transfers = slices.DeleteFunc(s.transfers, func(t *transfer) bool { return t.request == nil })
}

func (s *Transferrer) queueIfMoved(key certificate.Key) {
	epoch := s.host.Registry.FindEpoch(key.Committee, key.Epoch)
	if epoch == nil {
		return
	}
	group := epoch.Stripes.Locate(key)
	if group == s.host.Group {
		return
	}
	index := slices.IndexFunc(s.transfers, func(t *transfer) bool { return t.group == group })
	if index < 0 {
		index, s.transfers = len(s.transfers), append(s.transfers, &transfer{group: group})
	}
	if t := s.transfers[index]; len(t.keys) < maxTransferKeyCount {
		key.Committee = strings.Clone(key.Committee)
		t.keys = append(t.keys, key)
	}
}

// advanceTransfer starts or repeats a request. It leaves t without one only if no key waits.
func (s *Transferrer) advanceTransfer(t *transfer) {
	h := s.host
	if t.request == nil {
		var certificates []wire.SavedCertificate
		for ; len(t.keys) > 0 && len(certificates) < maxTransferCertificateCount; t.keys = t.keys[1:] {
			certificates = append(certificates, s.replica.GetStatements().ListCertificates(t.keys[0])...)
		}
		if len(certificates) == 0 {
			return
		}
		t.request = &wire.Statements{Dependency: h.DependOn(h.Registry.Size()), ID: h.NewRequestID(), Certificates: certificates}
		t.answered, t.nextSend = 0, h.Now
	}
	if h.IsDue(t.nextSend) {
		t.nextSend = h.Now.Add(resendInterval)
		h.Broadcast(t.group, t.answered, t.request)
	}
}

// handleStatements saves the statements at any rate, because the reply makes the sender forget them.
// The sender's list bounds the writes of each move.
func (s *Transferrer) handleStatements(from host.Peer, m *wire.Statements) {
	if !s.replica.IsServing() || s.host.IsBacklogged() {
		return
	}
	s.replica.GetStatements().JoinCopied(m.Certificates...)
	for index := range m.Certificates {
		s.queueIfMoved(m.Certificates[index].Key) // It may have moved again.
	}
	s.host.SendWhenDurable(from, &wire.StatementsReply{ID: m.ID})
}

// handleStatementsReply removes the statements that a majority has, unless their keys may have moved again.
func (s *Transferrer) handleStatementsReply(from host.Peer, m *wire.StatementsReply) {
	h := s.host
	index := slices.IndexFunc(s.transfers, func(t *transfer) bool {
		return t.group == h.Layout.Group(from.Node) && t.request != nil && t.request.ID == m.ID
	})
	if index < 0 || s.placementVersion != h.Registry.GetPlacementVersion() {
		return
	}
	t := s.transfers[index]
	if t.answered |= bitset.Only(h.Layout.Slot(from.Node)); t.answered.Count() < h.Layout.Majority() {
		return
	}
	s.replica.GetStatements().Remove(t.request.Certificates)
	t.request = nil
	s.advanceTransfer(t)
}

// addUnrecorded adds the statements of client's request that its record may omit.
func (s *Transferrer) addUnrecorded(client string, verified, unverified []certificate.Certificate) {
	if len(verified)+len(unverified) == 0 || !s.replica.IsVoting() {
		return
	}
	unixMilli := uint64(s.replica.GetGroupTime().UnixMilli())
	for _, signed := range verified {
		s.addRequested(&wire.SavedCertificate{Certificate: signed, UnixMilli: unixMilli})
	}
	for _, signed := range unverified {
		s.addRequested(&wire.SavedCertificate{Certificate: signed, UnixMilli: unixMilli, IsUnverified: true, Client: client})
	}
}

func (s *Transferrer) addRequested(saved *wire.SavedCertificate) {
	s.replica.GetStatements().AddRequested(saved)
	s.queueIfMoved(saved.Key) // The key may have moved while its request was open.
}
