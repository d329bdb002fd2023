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
	"github.com/wilhaven/qcmesh/internal/protocol/host"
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

// ReadRecord reads key at a majority of its owners. This node need not be one.
// Owners stamp marks with their own clocks, so different majorities have different
// earliest marks. The read therefore waits up to allOwnersTimeout for the other owners,
// and has a majority save the stamps that it returns.
func (c *Coordinator) ReadRecord(key certificate.Key, done func(*RecordView, error)) {
	c.startRead(key, false, done)
}

// PeekRecord is ReadRecord without any write. The stamps of its marks may differ from read to read, so they must not be reported.
func (c *Coordinator) PeekRecord(key certificate.Key, done func(*RecordView, error)) {
	c.startRead(key, true, done)
}

func (c *Coordinator) startRead(key certificate.Key, isReadOnly bool, done func(*RecordView, error)) {
	h := c.host
	start := func(epoch *registry.Epoch, err error) {
		switch {
		case h.Err() != nil:
			done(nil, fmt.Errorf("%w: %w", host.ErrUnavailable, h.Err()))
		case epoch == nil && err != nil:
			done(nil, err)
		case epoch == nil:
			done(nil, fmt.Errorf("%s: %w", key, ErrUnknownCommittee))
		case len(c.reads) >= maxOpenReads:
			done(nil, fmt.Errorf("%w: %d reads are already open", host.ErrUnavailable, maxOpenReads))
		default:
			recordKey := storage.Key{Space: epoch.ID, Round: key.Round}
			r := &read{
				request:    &wire.Read{Dependency: h.DependOn(epoch.Version), ID: h.NewRecordRequestID(recordKey, certificate.Digest{}), Key: recordKey},
				view:       RecordView{Members: epoch.Members, Group: epoch.Stripes.Locate(key), Unlogged: c.log.Proofs.GetUnlogged(epoch)},
				deadline:   h.Now.Add(RequestTimeout),
				settleAt:   h.Now.Add(allOwnersTimeout),
				done:       done,
				isReadOnly: isReadOnly,
				reporting:  make(map[reportedStamp]quorum.Slots),
			}
			c.reads = append(c.reads, r)
			c.sendRead(r)
		}
	}
	if epoch := h.Registry.FindEpoch(key.Committee, key.Epoch); epoch != nil {
		start(epoch, nil)
	} else {
		c.syncEpoch(c.Policy.GetAccount(readerAccountName), key, RequestTimeout, start)
	}
}

func (c *Coordinator) sendRead(r *read) {
	r.nextSend = c.host.Now.Add(resendInterval)
	c.host.Broadcast(r.view.Group, r.tally.GetValid(), r.request)
}

func (c *Coordinator) handleReadReply(from host.Peer, m *wire.ReadReply) {
	layout := c.host.Layout
	index := slices.IndexFunc(c.reads, func(r *read) bool { return r.request.ID == m.ID && r.view.Group == layout.Group(from.Node) })
	if index < 0 {
		return
	}
	r := c.reads[index]
	r.tally.Add(layout.Slot(from.Node), &m.Vector)
	if len(r.request.Reported) == 0 {
		r.addRecord(layout.Slot(from.Node), &m.Record)
	}
	if c.finishRead(r) {
		c.reads = slices.Delete(c.reads, index, index+1)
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
func (c *Coordinator) finishRead(r *read) bool {
	h, isReporting := c.host, len(r.request.Reported) > 0
	requiredCount := h.Layout.Replicas
	if isReporting || h.IsDue(r.settleAt) {
		requiredCount = h.Layout.Majority()
	}
	if r.tally.GetValid().Count() < requiredCount {
		return false
	}
	if !isReporting {
		if r.request.Reported = c.completeView(r); len(r.request.Reported) > 0 {
			r.request.ID, r.tally = h.NewRequestID(), quorum.Tally{}
			c.sendRead(r)
			return false
		}
	}
	r.done(&r.view, nil)
	return true
}

// completeView selects the view's marks and their stamps, and returns those whose stamp no majority has saved.
func (c *Coordinator) completeView(r *read) (unsaved []record.Mark) {
	valid, majority := r.tally.GetValid(), c.host.Layout.Majority()
	r.view.HistoryIncomplete = c.host.FindEpoch(r.request.Key).MayLackHistory(r.request.Key.Round)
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

func (c *Coordinator) revisitReads() {
	c.reads = slices.DeleteFunc(c.reads, func(r *read) bool {
		if c.finishRead(r) {
			return true
		}
		if c.host.IsDue(r.deadline) || c.host.Err() != nil {
			r.done(nil, fmt.Errorf("%w: no majority of group %d answered", host.ErrUnavailable, r.view.Group))
			return true
		}
		if c.host.IsDue(r.nextSend) {
			c.sendRead(r)
		}
		return false
	})
}
