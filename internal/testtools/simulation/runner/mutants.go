package main

// mutant is the protocol without one of its safety rules.
type mutant struct {
	name  string
	edits []edit
}

var mutants = []mutant{
	{"no recovery", []edit{
		{"protocol/replica/recovery/recovery.go", "if a.peers != nil && a.peers.HasCopiedEnough() {", "if a.peers = peerset.NewSet(a.reservations, peerset.Choice{}, r.copier); true {"},
	}},
	{"recovery from a majority that includes the node itself", []edit{
		{"model/topology/topology.go", "RecoveryQuorum() int { return", "RecoveryQuorum() int { return -1 +"},
	}},
	{"barrier and Paxos answered during recovery", []edit{
		{"protocol/registrylog/consensus.go", "return l.host.IsActive() && ", "return "},
	}},
	{"no discard rule", []edit{
		{"model/quorum/quorum.go", "t.incarnations[slot] >= t.fenced[slot]", "true"},
	}},
	{"acceptor states joined by highest promise", []edit{
		{"protocol/replica/recovery/replies.go", "r.log.JoinAcceptorState(&m.Acceptor)", "r.log.AdoptHighestPromise(&m.Acceptor)"},
		{"protocol/registrylog/consensus.go", "func (l *Log) handleProposal(", `
func (l *Log) AdoptHighestPromise(other *wire.AcceptorState) { l.acceptor.AdoptHighestPromise(other) }

func (l *Log) handleProposal(`},
		{"protocol/registrylog/paxos/acceptor.go", "func (a *Acceptor) HandleProposal(", `
func (a *Acceptor) AdoptHighestPromise(other *wire.AcceptorState) {
	if state := a.advanceRegister(); other.Index == state.Index && state.Promised.IsBefore(other.Promised) {
		*state = *other
		a.host.Put(acceptorKey, 0, state)
	}
}

func (a *Acceptor) HandleProposal(`},
	}},
	{"ballots without an incarnation", []edit{
		{"protocol/registrylog/paxos/proposer.go", ", Incarnation: h.GetVector()[h.GetSlot()]", ""},
	}},
	{"copying from a superseded peer that still runs", []edit{
		{"protocol/replica/peerset/set.go", "s.host.GetVector()[slot] > s.incarnations[slot]", "false"},
	}},
	{"a copied vote acknowledged below the promise", []edit{
		{"protocol/registrylog/paxos/proposer.go", "m.State.Promised != request.Ballot", "m.State.Promised != request.Ballot && m.State.Accepted != request.Ballot"},
	}},
	{"a promise that covers one entry only", []edit{
		{"protocol/registrylog/paxos/acceptor.go", ", Promised: a.state.Promised", ""},
		{"protocol/registrylog/paxos/proposer.go", "p.prepared == p.acceptor.GetState().Promised", "!p.prepared.IsBefore(p.acceptor.GetState().Promised)"},
	}},
	{"recovery that ignores the promise of a shorter log", []edit{
		{"protocol/registrylog/paxos/acceptor.go", "if promised.IsBefore(", "if other.Index == state.Index && promised.IsBefore("},
	}},
	{"a ballot reused after a rejection", []edit{
		{"protocol/registrylog/paxos/proposer.go", "p.prepared = wire.Ballot{}", ""},
	}},
	{"no check that a peer's incarnation is unchanged since the reservation", []edit{
		{"protocol/replica/recovery/replies.go", "a.peers.HasRestarted(slot, m)", "false"},
	}},
	{"no barrier", []edit{
		{"protocol/registrylog/barrier/entry.go", "range pending.Groups", "range pending.Groups[:0]"},
	}},
	{"a barrier that counts confirmations of a shorter log", []edit{
		{"protocol/registrylog/barrier/tracker.go", " || confirmation.Reply.Size < entry.size", ""},
	}},
	{"a logged proof trusted because its signer has another", []edit{
		{"protocol/registrylog/proofpool/pool.go", " && known.evidence == *evidence", ""},
	}},
	{"acknowledgement before fsync", []edit{
		{"protocol/replica/records/server.go", "s.host.SendWhenDurable(to, ", "s.host.Send(to, "},
	}},
	{"a merge into a record that changed while it was read", []edit{
		{"protocol/replica/records/loader.go", "h.GetStore().MayHaveChanged(loaded.key, end)", "h.GetStore().MayHaveChanged(loaded.key, end) && false"},
	}},
	{"a reply that also answers another request's merge", []edit{
		{"protocol/replica/records/server.go", " || id != run.first+wire.RequestID(run.count)", ""},
		{"protocol/replica/records/server.go", " || to != run.to", ""},
	}},
	{"fencing at the reservation", []edit{
		{"protocol/replica/recovery/server.go", "s.membership.RaiseReserved(slot, m.Incarnation)",
			"s.membership.RaiseReserved(slot, m.Incarnation); s.membership.RaiseFenced(slot, m.Incarnation)"},
	}},
	{"a refusal on conflicts that a minority holds", []edit{
		{"protocol/coordinator/decide.go", "used&^conflicting == 0", "used&^conflicting == 0 || true"},
	}},
	{"cursors that survive a peer's rollback", []edit{
		{"protocol/antientropy/server.go", "min(cursor.Position, boots[index+1].Position)", "cursor.Position"},
	}},
	{"cursors that survive corruption", []edit{
		{"protocol/replica/metadata/store.go", "clear(s.Cursors[:])", ""},
	}},
	{"recovery from half of an even group", []edit{
		{"model/topology/topology.go", "RecoveryQuorum() int { return l.Majority()", "RecoveryQuorum() int { return l.BlockingCount()"},
	}},
	{"pruning before the barrier", []edit{
		{"model/registry/listing.go", "row.closure.Value().stored.pruned; pruned", "row.closure.Value().logged.pruned; pruned"},
		{"model/registry/apply.go", "next.stored.pruned != row.closure.Value().stored.pruned", "next.logged.pruned != row.closure.Value().logged.pruned"},
	}},
	{"no witnesses", []edit{
		{"protocol/replica/witness/reporter.go", ", group != r.host.GetGroup()", ", false"},
	}},
	{"serving before a restore's seals", []edit{
		{"protocol/replica/replica.go", " && !r.recovery.IsRestoreUnsealed()", ""},
	}},
}
