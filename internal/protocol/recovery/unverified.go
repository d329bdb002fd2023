package recovery

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// AnswerUnverified tells a process that may not be at its node's address that it is a
// surplus copy, if this node knows that. It changes no stored state.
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
		history := r.incarnation.getHistory()
		isAhead := func(observation wire.Observation) bool {
			return observation.Node == h.ID && history.Lacks(observation.Progress)
		}
		if r.mayBeUnlistedWitness(from) && slices.ContainsFunc(m.Observations, isAhead) {
			r.run.unlistedWitness = new(from.Node)
			h.Logger.Warn("rejecting statements: " + r.run.describeUnlistedReport())
		}
	}
}

// mayBeUnlistedWitness reports whether from may be of a group that was added after this unvouched machine was saved.
// No link from it can be verified, and a rehearsal may have added it, so its reports mark no disk. They only refute a statement.
func (r *Recovery) mayBeUnlistedWitness(from host.Peer) bool {
	return !r.log.Members.GetAddressBook().Has(from.Node) && r.disk.JudgeAnchor() == quorum.Unvouched && r.run.unlistedWitness == nil
}
