package main

// mutant is the protocol without one of its safety rules.
type mutant struct {
	name  string
	edits []edit
}

var mutants = []mutant{
	{"no recovery", []edit{
		{"protocol/recovery/recovery.go", "r.driveRecovery()", "r.activate()"},
	}},
	{"barrier and Paxos answered during recovery", []edit{
		{"protocol/registrylog/voting.go", "return l.host.IsActiveOwner() && ", "return "},
	}},
	{"no discard rule", []edit{
		{"model/quorum/quorum.go", "t.incarnations[slot] >= t.fenced[slot]", "true"},
	}},
	{"acceptor states joined by highest promise", []edit{
		{"protocol/recovery/acceptor.go", "c.own.JoinState(&register)", "c.own.AdoptHighestPromise(&register)"},
		{"protocol/paxos/acceptor.go", "// HandleProposal answers", `
func (a *Acceptor) AdoptHighestPromise(other *wire.AcceptorState) {
	if state := a.advanceRegister(); other.Index == state.Index && state.Promised.IsBefore(other.Promised) {
		*state = *other
		a.host.Put(acceptorKey, 0, state)
	}
}

// HandleProposal answers`},
	}},
	{"ballots without an incarnation", []edit{
		{"protocol/paxos/proposer.go", ", Incarnation: h.Vector[h.Slot]", ""},
	}},
	{"copying from a superseded peer that still runs", []edit{
		{"protocol/recovery/fencing.go", " || f.peers.HasSupersededPeer()", ""},
	}},
	{"a copied vote acknowledged below the promise", []edit{
		{"protocol/paxos/proposer.go", "m.State.Promised != request.Ballot", "m.State.Promised != request.Ballot && m.State.Accepted != request.Ballot"},
	}},
	{"a promise that covers one entry only", []edit{
		{"protocol/paxos/acceptor.go", ", Promised: a.state.Promised", ""},
		{"protocol/paxos/proposer.go", "p.prepared == p.acceptor.advanceRegister().Promised", "!p.prepared.IsBefore(p.acceptor.advanceRegister().Promised)"},
	}},
	{"recovery that ignores the promise of a shorter log", []edit{
		{"protocol/paxos/acceptor.go", "if promised.IsBefore(", "if other.Index == state.Index && promised.IsBefore("},
	}},
	{"a ballot reused after a rejection", []edit{
		{"protocol/paxos/proposer.go", "p.prepared = wire.Ballot{}", ""},
	}},
	{"no check that a peer is unchanged since the reservation", []edit{
		{"protocol/recovery/reserve.go", "!a.peers.UpdateOwner(slot, m.OwnerState)", "false"},
	}},
	{"no barrier", []edit{
		{"protocol/barrier/tracker.go", "range pending.Groups", "range pending.Groups[:0]"},
	}},
	{"a barrier that counts confirmations of a shorter log", []edit{
		{"protocol/barrier/tracker.go", " || confirmation.Reply.Size < entry.size", ""},
	}},
	{"a logged proof trusted because its signer has another", []edit{
		{"protocol/proofpool/pool.go", " && known.evidence == *evidence", ""},
	}},
	{"acknowledgement before fsync", []edit{
		{"protocol/replica/merge.go", "r.host.SendWhenDurable(to, ", "r.host.Send(to, "},
	}},
	{"a merge into a record that changed while it was read", []edit{
		{"protocol/replica/recordstore.go", "h.Store.MayHaveChanged(loaded.key, end)", "h.Store.MayHaveChanged(loaded.key, end) && false"},
	}},
	{"a reply that also answers another request's merge", []edit{
		{"protocol/coordinator/merge.go", "	for _, id := range m.FurtherIDs {", `
	for _, o := range c.dispatched {
		if m.Endorsed && c.byRequestID[o.attempt.id] == o {
			m.FurtherIDs = append(m.FurtherIDs, o.attempt.id)
		}
	}
	for _, id := range m.FurtherIDs {`},
	}},
	{"fencing at the reservation", []edit{
		{"protocol/recovery/reserve.go", "r.disk.raiseReservation(slot, m.Incarnation)", "r.disk.raiseReservation(slot, m.Incarnation); r.disk.raiseFence(slot, m.Incarnation)"},
	}},
	{"a refusal on conflicts that a minority holds", []edit{
		{"protocol/coordinator/decide.go", "used&^conflicting == 0", "used&^conflicting == 0 || true"},
	}},
	{"cursors that survive a peer's rollback", []edit{
		{"protocol/replica/cursors.go", "min(cursor.Position, boots[index+1].start.Position)", "cursor.Position"},
		{"protocol/replica/server.go", "s.cursors.resolveCursor(served)", "s.cursors.resolveCursor(m.From)"},
	}},
	{"cursors that survive corruption", []edit{
		{"protocol/replica/replica.go", "r.cursors = cursorState{host: h}", "r.cursors.boots = nil"},
	}},
	{"a copy that ignores relocated records", []edit{
		{"protocol/replica/copier.go", "max(s.target.Position, header.RelocationEnd)", "s.target.Position + 0"},
	}},
	{"a copy that skips records of unknown epochs", []edit{
		{"protocol/replica/compare.go", "epoch != nil && epoch.IsPruned(", "epoch == nil || epoch.IsPruned("},
	}},
	{"a copy that skips keys that another copy fetches", []edit{
		{"protocol/replica/compare.go", "append(s.unchecked, reply.Summaries...)", "reply.Summaries"},
	}},
	{"a copy that drops the keys after one that another copy fetches", []edit{
		{"protocol/replica/compare.go", "append(kept, rest[:count]...)", "append(kept, rest[0])"},
	}},
	{"a copy that ends during its last fetch", []edit{
		{"protocol/replica/copier.go", "case !s.hasOpenFetch() && ", "case "},
	}},
	{"a copy that ends while only its second fetch is open", []edit{
		{"protocol/replica/copier.go", "slices.ContainsFunc(s.fetches[:],", "slices.ContainsFunc(s.fetches[:1],"},
	}},
	{"a copy that resumes after the records of its first open fetch", []edit{
		{"protocol/replica/copier.go", "for _, request := range s.fetches {", "for _, request := range s.fetches[1:] {"},
	}},
	{"a copy that resumes after the records of its second open fetch", []edit{
		{"protocol/replica/copier.go", "for _, request := range s.fetches {", "for _, request := range s.fetches[:1] {"},
	}},
	{"pruning before the barrier", []edit{
		{"model/registry/listing.go", "row.closure.Value().stored.pruned; pruned", "row.closure.Value().logged.pruned; pruned"},
		{"model/registry/table.go", "next.stored.pruned != row.closure.Value().stored.pruned", "next.logged.pruned != row.closure.Value().logged.pruned"},
	}},
	{"no witnesses", []edit{
		{"protocol/recovery/witness/reporter.go", "for offset := range witnessCount {", "for offset := range witnessCount * 0 {"},
	}},
	{"serving before a restore's seals", []edit{
		{"protocol/recovery/recovery.go", " && !r.host.IsRestorePending()", ""},
	}},
}
