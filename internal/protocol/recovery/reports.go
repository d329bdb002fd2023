package recovery

import (
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func (r *Recovery) sendReports() {
	if !r.reporter.StartInterval() {
		return
	}
	r.resume.SendQueries()
	// A report tells `registry apply` that a group has ended its first start, so a new disk sends none.
	isEarly := r.IsVotingEarly() && (!r.disk.IsNew() || r.IsKnownStale())
	if (r.host.Active || isEarly) && !r.resume.IsAwaitingWitnesses() {
		r.reporter.SendReport(r.incarnation.buildReport(r.records.GetBoot(), isEarly))
	}
}

func (r *Recovery) handleReport(from host.Peer, m *wire.Report) {
	h := r.host
	if !r.reports.AddReceived(from.Node, m) {
		r.sendObservations(from, 0)
	}
	if h.Layout.Group(from.Node) != h.Group {
		return
	}
	slot := h.Layout.Slot(from.Node)
	r.reports.AddPeerReport(slot, m)
	switch {
	case !h.Active || m.IsEarly:
		// A recovering node's vector comes from a disk that no recovery has checked, and its log is no source yet.
	case m.Incarnation < h.Vector[slot]:
		h.Send(from, &wire.Superseded{Vector: *h.Vector})
	default:
		r.records.StartAntiEntropy(slot, m.End)
	}
}

func (r *Recovery) handleWitnessQuery(from host.Peer, m *wire.WitnessQuery) {
	if !m.Active {
		from = getAddressedPeer(from)
	}
	r.sendObservations(from, m.ID)
}

// sendObservations returns the reports of a node's group to that node.
func (r *Recovery) sendObservations(to host.Peer, id wire.RequestID) {
	h, group := r.host, r.host.Layout.Group(to.Node)
	reply := &wire.WitnessReply{ID: id, HasHistory: witness.HasLoggedHistory(r.host, group), IsNew: r.disk.IsNew() && !r.disk.state.KnownStale}
	reply.MayLackHistory = r.disk.IsNew() || !h.Active && r.disk.GetTrust() != quorum.Trusted
	if group == h.Group {
		reply.Fenced = h.Vector[h.Layout.Slot(to.Node)]
	}
	reply.Observations, reply.ReportAgeMillis = r.reports.ListGroupObservations(group), r.reports.GetAgeMillis(to.Node)
	h.Send(to, reply)
}

func (r *Recovery) handleWitnessReply(from host.Peer, m *wire.WitnessReply) {
	if r.host.Layout.Group(from.Node) == r.host.Group {
		r.reports.AddInherited(m.Observations)
	}
	r.reports.AddObservations(m.Observations)
	r.checkReports()
	if !r.host.Active {
		r.run.query.AddAnswer(from.Node, m)
	} else if cause, isResumed := r.resume.CheckReply(from, m); isResumed {
		r.StopResumed(cause)
	}
}
