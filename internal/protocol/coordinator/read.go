package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// readerAccountName names the account for all reads of unknown epochs. No identity has this name.
const readerAccountName = "(reads)"

// ErrUnknownCommittee reports a read of a committee epoch that is not registered.
var ErrUnknownCommittee = errors.New("committee epoch is not registered")

// RecordView is the join of a key's record at a majority of its owners.
type RecordView struct {
	record.Record
	Members           []registry.Member
	Group             topology.GroupID
	HistoryIncomplete bool
	// Unlogged has the members against which this node has a proof that is not in its registry log.
	Unlogged bitset.Set
}

type reportedStamp struct {
	digest certificate.Digest
	record.Stamp
}

type read struct {
	request *wire.Read
	view    RecordView
	tally   quorum.Tally
	marks   quorum.MarkTally
	// reporting has the owners that have saved each reported stamp.
	reporting          map[reportedStamp]quorum.Slots
	nextSend, deadline time.Time
	isReadOnly         bool
	// From settleAt on, a majority of replies suffices.
	settleAt time.Time
	done     func(*RecordView, error)
}

// Reader reads records from their owners.
type Reader struct {
	host   *host.Host
	log    *registrylog.Log
	policy *admission.Policy
	reads  []*read
}

// ReadRecord reads key at a majority of its owners. This node need not be one.
// Owners stamp marks with their own clocks, so different majorities have different
// earliest marks. The read therefore waits up to allOwnersTimeout for the other owners,
// and has a majority save the stamps that it returns.
func (s *Reader) ReadRecord(key certificate.Key, done func(*RecordView, error)) {
	s.startRead(key, false, done)
}

// PeekRecord is ReadRecord without any write. The stamps of its marks may differ from read to read, so they must not be reported.
func (s *Reader) PeekRecord(key certificate.Key, done func(*RecordView, error)) {
	s.startRead(key, true, done)
}

func (s *Reader) startRead(key certificate.Key, isReadOnly bool, done func(*RecordView, error)) {
	h := s.host
	start := func(epoch *registry.Epoch, err error) {
		switch {
		case h.Err() != nil:
			done(nil, fmt.Errorf("%w: %w", host.ErrUnavailable, h.Err()))
		case epoch == nil && err != nil:
			done(nil, err)
		case epoch == nil:
			done(nil, fmt.Errorf("%s: %w", key, ErrUnknownCommittee))
		case len(s.reads) >= maxOpenReads:
			done(nil, fmt.Errorf("%w: %d reads are already open", host.ErrUnavailable, maxOpenReads))
		default:
			recordKey := storage.Key{Space: epoch.ID, Round: key.Round}
			r := &read{
				request:    &wire.Read{Dependency: h.DependOn(epoch.Version), ID: h.NewRecordRequestID(recordKey, certificate.Digest{}), Key: recordKey},
				view:       RecordView{Members: epoch.Members, Group: epoch.Stripes.Locate(key), Unlogged: s.log.Proofs.GetUnlogged(epoch)},
				deadline:   h.Now.Add(RequestTimeout),
				settleAt:   h.Now.Add(allOwnersTimeout),
				done:       done,
				isReadOnly: isReadOnly,
				reporting:  make(map[reportedStamp]quorum.Slots),
			}
			s.reads = append(s.reads, r)
			s.sendRead(r)
		}
	}
	if epoch := h.Registry.FindEpoch(key.Committee, key.Epoch); epoch != nil {
		start(epoch, nil)
	} else {
		syncEpoch(h, s.log, s.policy.GetAccount(readerAccountName), key, RequestTimeout, start)
	}
}

func (s *Reader) sendRead(r *read) {
	r.nextSend = s.host.Now.Add(resendInterval)
	s.host.Broadcast(r.view.Group, r.tally.GetValid(), r.request)
}

func (s *Reader) handleReadReply(from host.Peer, m *wire.ReadReply) {
	layout := s.host.Layout
	index := slices.IndexFunc(s.reads, func(r *read) bool { return r.request.ID == m.ID && r.view.Group == layout.Group(from.Node) })
	if index < 0 {
		return
	}
	r := s.reads[index]
	r.tally.Add(layout.Slot(from.Node), &m.Vector)
	if len(r.request.Reported) == 0 {
		r.addRecord(layout.Slot(from.Node), &m.Record)
	}
	if s.finishRead(r) {
		s.reads = slices.Delete(s.reads, index, index+1)
	}
}

func (r *read) addRecord(slot int, replied *record.Record) {
	r.view.Join(replied)
	for _, mark := range replied.Marks {
		r.marks.Add(slot, mark.Digest)
		r.reporting[reportedStamp{mark.Digest, mark.Reported}] |= bitset.Only(slot)
	}
}

// finishRead answers r if it has enough replies, and reports whether it did.
func (s *Reader) finishRead(r *read) bool {
	h, isReporting := s.host, len(r.request.Reported) > 0
	requiredCount := h.Layout.Replicas
	if isReporting || h.IsDue(r.settleAt) {
		requiredCount = h.Layout.Majority()
	}
	if r.tally.GetValid().Count() < requiredCount {
		return false
	}
	if !isReporting {
		if r.request.Reported = s.completeView(r); len(r.request.Reported) > 0 {
			r.request.ID, r.tally = h.NewRequestID(), quorum.Tally{}
			s.sendRead(r)
			return false
		}
	}
	r.done(&r.view, nil)
	return true
}

// completeView selects the view's marks and their stamps, and returns those whose stamp no majority has saved.
func (s *Reader) completeView(r *read) (unsaved []record.Mark) {
	valid, majority := r.tally.GetValid(), s.host.Layout.Majority()
	r.view.HistoryIncomplete = s.host.FindEpoch(r.request.Key).MayLackHistory(r.request.Key.Round)
	if !r.view.HistoryIncomplete { // Otherwise the lack of a mark proves nothing.
		listed := r.marks.ListPossiblyAccepted(valid, majority)
		r.view.Marks = slices.DeleteFunc(r.view.Marks, func(mark record.Mark) bool { return !slices.Contains(listed, mark.Digest) })
	}
	if r.isReadOnly {
		return nil
	}
	for index := range r.view.Marks {
		mark := &r.view.Marks[index]
		if mark.ReportLeastStamp(); (valid & r.reporting[reportedStamp{mark.Digest, mark.Reported}]).Count() < majority {
			unsaved = append(unsaved, *mark)
		}
	}
	return unsaved
}

func (s *Reader) revisitReads() {
	s.reads = slices.DeleteFunc(s.reads, func(r *read) bool {
		if s.finishRead(r) {
			return true
		}
		if s.host.IsDue(r.deadline) || s.host.Err() != nil {
			r.done(nil, fmt.Errorf("%w: no majority of group %d answered", host.ErrUnavailable, r.view.Group))
			return true
		}
		if s.host.IsDue(r.nextSend) {
			s.sendRead(r)
		}
		return false
	})
}
