package witness

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Survey asks the witnesses for the reports of this node's group, for one recovery attempt.
type Survey struct {
	host           *host.Host
	getAddressBook func() *topology.AddressBook
	id             wire.RequestID
	answers        witnessAnswers
}

// NewSurvey returns a Survey whose queries have id.
func NewSurvey(h *host.Host, getAddressBook func() *topology.AddressBook, id wire.RequestID) *Survey {
	return &Survey{host: h, getAddressBook: getAddressBook, id: id}
}

// witnessAnswers is what a Survey has received. The last group
// reports to group 0 until another group is activated, so two groups may have reports.
// The address book has those of retired witnesses.
type witnessAnswers struct {
	// next is the group to which fromNext and reportedToNext refer.
	next topology.GroupID
	// fromNext and fromFirst have the owners of the next group and of group 0 that answered.
	fromNext, fromFirst quorum.Slots
	// reportedToNext has the owners of this group from which the next group has a report.
	reportedToNext quorum.Slots
	// groupCount is the highest one that an answer had.
	groupCount         int
	addedGroupDeadline time.Time
}

// getAnswers returns the answers, without those of a next group that
// has been retired since: its successor may have later reports.
func (s *Survey) getAnswers() witnessAnswers {
	w := s.answers
	if next := s.getAddressBook().FindNextGroup(s.host.GetLayout(), s.host.GetGroup()); w.next != next {
		w.next, w.fromNext, w.reportedToNext = next, 0, 0
	}
	return w
}

// FindMissing returns a group from which a cold start needs more answers, and
// its owners that have answered.
func (s *Survey) FindMissing() (group topology.GroupID, answered quorum.Slots, isMissing bool) {
	h, w := s.host, s.getAnswers()
	next, majority := w.next, h.GetLayout().Majority()
	isNextActive := int(next) < max(h.GetGroupCount(), w.groupCount)
	isNextAdded := int(h.GetLayout().Owner(next, 0)) < len(s.getAddressBook().Nodes)
	// An owner's report to the next group is later than all of its reports to group 0. Once
	// the next group has one from every owner, group 0 has nothing newer and is not needed.
	hasLeftFirst := isNextActive && w.reportedToNext.Count() == h.GetLayout().Replicas
	wasLastGroup := h.GetGroup() != 0 && int(next) >= h.GetGenesis().GroupCount
	switch {
	case isNextActive && w.fromNext.Count() < majority:
		return next, w.fromNext, true
	case wasLastGroup && !hasLeftFirst && w.fromFirst.Count() < majority:
		return 0, w.fromFirst, true
	}
	isWaiting := w.addedGroupDeadline.IsZero() || !h.IsDue(w.addedGroupDeadline)
	return next, w.fromNext, isNextAdded && w.fromNext.Count() < majority && isWaiting
}

// IsIncomplete reports whether a cold start needs more answers.
func (s *Survey) IsIncomplete() bool {
	_, _, isMissing := s.FindMissing()
	return isMissing
}

// SendQueries asks the witnesses whose answers are missing.
func (s *Survey) SendQueries() {
	h := s.host
	group, answered, isMissing := s.FindMissing()
	if !isMissing {
		return
	}
	if group != 0 && s.answers.addedGroupDeadline.IsZero() {
		s.answers.addedGroupDeadline = h.Now().Add(addedGroupTimeout)
	}
	h.Broadcast(group, answered, &wire.WitnessQuery{ID: s.id})
}

// AddReply counts m if it answers this survey. The caller has joined its observations.
func (s *Survey) AddReply(from host.Peer, m *wire.WitnessReply) {
	if m.ID != s.id {
		return
	}
	s.answers = s.getAnswers()
	layout, w := s.host.GetLayout(), &s.answers
	w.groupCount = max(w.groupCount, int(m.GroupCount))
	sender := bitset.Only(layout.Slot(from.Node))
	if layout.Group(from.Node) == 0 {
		w.fromFirst |= sender
	}
	if layout.Group(from.Node) != w.next {
		return
	}
	w.fromNext |= sender
	for _, observation := range m.Observations {
		w.reportedToNext |= bitset.Only(layout.Slot(observation.Node))
	}
}
