package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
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
}

type read struct {
	request            *wire.Read
	view               RecordView
	tally              quorum.Tally
	marks              quorum.MarkTally
	nextSend, deadline time.Time
	// From settleAt on, a majority of replies suffices.
	settleAt time.Time
	done     func(*RecordView, error)
}

// ReadRecord reads key at a majority of its owners. This node need not be one.
// Owners stamp marks with their own clocks, so different majorities have different
// earliest marks. The read therefore waits up to allOwnersTimeout for the other owners.
func (c *Coordinator) ReadRecord(key certificate.Key, done func(*RecordView, error)) {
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
			r := &read{
				request:  &wire.Read{Dependency: h.DependOn(epoch.Version), ID: h.NewRequestID(), Key: storage.Key{Space: epoch.ID, Round: key.Round}},
				view:     RecordView{Members: epoch.Members, Group: epoch.Stripes.Locate(key)},
				deadline: h.Now.Add(RequestTimeout),
				settleAt: h.Now.Add(allOwnersTimeout),
				done:     done,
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
	r.view.Join(&m.Record)
	for _, mark := range m.Record.Marks {
		r.marks.Add(layout.Slot(from.Node), mark.Digest)
	}
	if c.finishRead(r) {
		c.reads = slices.Delete(c.reads, index, index+1)
	}
}

// finishRead answers r if it has enough replies, and reports whether it did.
func (c *Coordinator) finishRead(r *read) bool {
	requiredCount := c.host.Layout.Replicas
	if c.host.IsDue(r.settleAt) {
		requiredCount = c.host.Layout.Majority()
	}
	if r.tally.GetValid().Count() < requiredCount {
		return false
	}
	r.view.HistoryIncomplete = c.host.FindEpoch(r.request.Key).MayLackHistory(r.request.Key.Round)
	if !r.view.HistoryIncomplete { // Otherwise the lack of a mark proves nothing.
		listed := r.marks.ListPossiblyAccepted(r.tally.GetValid(), c.host.Layout.Majority())
		r.view.Marks = slices.DeleteFunc(r.view.Marks, func(mark record.Mark) bool { return !slices.Contains(listed, mark.Digest) })
	}
	r.done(&r.view, nil)
	return true
}

func (c *Coordinator) revisitReads() {
	c.reads = slices.DeleteFunc(c.reads, func(r *read) bool {
		if c.finishRead(r) {
			return true
		}
		if c.host.IsDue(r.deadline) {
			r.done(nil, fmt.Errorf("%w: no majority of group %d answered", host.ErrUnavailable, r.view.Group))
			return true
		}
		if c.host.IsDue(r.nextSend) {
			c.sendRead(r)
		}
		return false
	})
}
