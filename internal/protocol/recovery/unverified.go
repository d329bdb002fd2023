package recovery

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// AnswerUnverified tells a process that may not be at its node's address that it is a
// surplus copy, if this node knows that. It changes no stored state, except that a report can withdraw a declaration.
func (r *Recovery) AnswerUnverified(from host.Peer, message wire.Message) {
	h := r.host
	switch m := message.(type) {
	case *wire.AddressProbe:
		r.addressCheck.handleAddressProbe(from, m, r.records.GetBoot())
	case *wire.Report:
		if h.Active && h.Layout.Group(from.Node) == h.Group && h.Vector[h.Layout.Slot(from.Node)] > m.Incarnation {
			h.Send(from, &wire.Superseded{Vector: *h.Vector})
		}
	case *wire.Gossip:
		if r.mayBeUnlistedWitness(from) {
			h.Send(from, &wire.WitnessQuery{Active: true})
		}
	case *wire.WitnessReply:
		if r.mayBeUnlistedWitness(from) {
			r.checkUnlistedReports(from.Node, m)
		}
	}
}

// mayBeUnlistedWitness reports whether from may be of a group that was added after this machine was saved.
// No link from it can be verified, and a rehearsal may have added it, so its reports mark no disk stale. They only refute a statement or a declaration.
func (r *Recovery) mayBeUnlistedWitness(from host.Peer) bool {
	trust := r.disk.JudgeAnchor()
	return !r.log.Members.GetAddressBook().Has(from.Node) && (trust == quorum.Unvouched || trust == quorum.Trusted && !r.disk.IsNew()) && r.run.unlistedWitness == nil
}

func (r *Recovery) checkUnlistedReports(witness topology.NodeID, m *wire.WitnessReply) {
	h, history := r.host, r.incarnation.getHistory()
	isAhead := func(observation wire.Observation) bool {
		return observation.Node == h.ID && observation.Progress.Incarnation != r.incarnation.number && history.Lacks(observation.Progress)
	}
	if !slices.ContainsFunc(m.Observations, isAhead) {
		return
	}
	if r.disk.JudgeAnchor() == quorum.Trusted {
		// A report that was sent while this incarnation ran is that of a rehearsal's copy.
		if age := time.Duration(m.ReportAgeMillis) * time.Millisecond; age > 0 && age+maxReportAgeError < h.Now.Sub(r.run.startTime) {
			return
		}
		r.disk.withdrawVouching()
		r.restartRecovery()
		r.run.wasTrusted = true
	}
	r.run.unlistedWitness = &witness
	h.Logger.Warn("rejecting statements: " + r.run.describeUnlistedReport())
}

// distrustsPeers reports whether the peers may have been rolled back too, and still count as trusted only because the witness has yet to reach them.
// Once the address book lists the witness, its reports judge every owner.
func (a *run) distrustsPeers() bool {
	return a.wasTrusted && !a.disk.HasRestoreOrder() && !a.log.Members.GetAddressBook().Has(*a.unlistedWitness)
}
