package coordinator

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
)

// coordination is an unanswered request for a verdict. It implements intake.Handler and ReplyHandler.
type coordination struct {
	intake.Operation
	coordinator *Coordinator
	merge       Merge
}

// Start sends the first attempt. A certificate that needs quota first waits for this node's record.
func (o *coordination) Start() {
	c := o.coordinator
	if facts := c.getFacts(o); o.NeedsQuota(verdict.Evaluate(&facts)) {
		c.intake.LoadRecordLater(&o.Operation, o.startWithinQuota)
	} else {
		c.StartAttempt(&o.merge)
	}
}

func (o *coordination) startWithinQuota(stored *record.Record) {
	c := o.coordinator
	o.merge.IsUnrecorded = len(stored.Sets) == 0 && !c.intake.AllowNewRecord(&o.Operation)
	if o.merge.IsUnrecorded && !o.Epoch.IsSealed(o.Certificate.Round) {
		c.intake.Hold(&o.Operation, certificate.ReasonOverloaded)
	} else {
		c.StartAttempt(&o.merge)
	}
}

func (o *coordination) Advance() {
	if isAnswered := o.coordinator.decide(o); !isAnswered {
		o.coordinator.ResendIfDue(&o.merge)
	}
}

func (o *coordination) HandleMergeReply() { o.coordinator.decide(o) }

func (o *coordination) Recycle() {
	o.coordinator.StopMerge(&o.merge)
	o.coordinator.idle.Add(o)
}

func (c *Coordinator) getFacts(o *coordination) verdict.Facts {
	return verdict.Facts{
		Epoch:       o.Epoch,
		Relations:   c.host.GetRegistry().Resolve(o.Epoch),
		Round:       o.Certificate.Round,
		Valid:       o.Statements.Members,
		Conflicting: o.Conflicts.GetConflicting(),
		Unlogged:    c.log.GetUnlogged(o.Epoch),
	}
}

// decide answers o once a majority of the owners supports one decision. If a majority has
// replied but too few support it, decide starts another attempt, which carries the conflicts
// that the other owners lack.
func (c *Coordinator) decide(o *coordination) (isAnswered bool) {
	a, majority := &o.merge.attempt, c.host.GetLayout().Majority()
	if o.merge.IsOutdated() {
		c.StartAttempt(&o.merge)
		return false
	}
	valid := a.tally.GetValid()
	if valid.Count() < majority || c.log.GetSplitView() != nil {
		return false
	}
	c.intake.SampleLatency(&o.Operation)
	c.intake.EndFlight(&o.Operation)
	facts := c.getFacts(o)
	decision := verdict.Evaluate(&facts)
	if (valid & a.getSupporters(&facts, decision)).Count() < majority {
		c.StartAttempt(&o.merge)
		return false
	}
	if c.intake.IsAwaitingEvidence(&o.Operation, facts.GetPending()) {
		return false
	}
	if merged := o.Statements.Members; decision.Counted&^merged != 0 {
		panic(fmt.Sprintf("%s: counted members %b, but merged only %b", o.Certificate.Key, decision.Counted, merged))
	}
	c.intake.Release(&o.Operation)
	o.Responder.Respond(c.buildResult(o, &facts, decision))
	o.Close()
	return true
}

// getSupporters returns the owners whose durable state backs decision. For a
// refusal they must hold every conflict that it uses, or a later majority
// could accept the same certificate.
func (a *attempt) getSupporters(facts *verdict.Facts, decision verdict.Decision) quorum.Slots {
	if decision.Verdict == certificate.VerdictAccept {
		return a.endorsed
	}
	if decision.Reason == certificate.ReasonSealed {
		// The seal alone makes this refusal final, so no owner needs to hold a conflict.
		// None could hold one for a pruned key.
		return bitset.Every
	}
	var supporters quorum.Slots
	used := facts.Conflicting & facts.Valid &^ facts.Epoch.Accused
	for slot, conflicting := range a.conflicting {
		if used&^conflicting == 0 {
			supporters |= bitset.Only(slot)
		}
	}
	return supporters
}
