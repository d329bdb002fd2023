package main

func init() {
	const adoption, anchor = "protocol/replica/adoption/adoption.go", "protocol/replica/rollback/anchor.go"
	const resume, witnessQuery = "protocol/replica/rollback/detector.go", "protocol/replica/witness/survey.go"
	mutants = append(mutants,
		mutant{"identity: a store that names no owner", []edit{
			{"protocol/host/identity.go", "h.Put(identityKey, 0, &identity)", "_ = identity"},
		}},
		mutant{"identity: adoption without the registry's signatures", []edit{{adoption, "\tc.checkAuthority()\n", ""}}},
		mutant{"identity: adoption without the fingerprint key", []edit{{adoption, "c.checkFingerprint(&fingerprintKey)", ""}}},
		mutant{"identity: adoption without the incarnations", []edit{{adoption, "\tc.checkIncarnations()\n", ""}}},
		mutant{"identity: adoption without the records' group", []edit{{adoption, "Locate(key); group != h.GetGroup()", "Locate(key); false"}}},
		mutant{"rollback: an anchor that a start ignores", []edit{{resume, "d.observeOwnProgress(d.anchor.highest)", ""}}},
		mutant{"rollback: an anchor written after the acknowledgements", []edit{
			{"protocol/verifier.go", "v.Replica.HandleDurable(end)", "defer v.Replica.HandleDurable(end)"},
		}},
		mutant{"rollback: an anchor that names an incarnation before the disk does", []edit{{anchor, " && end >= a.activation.Position", ""}}},
		mutant{"rollback: an anchor ahead of the sync", []edit{{anchor, "min(end, a.host.GetProgressEnd())", "a.host.GetProgressEnd()"}}},
		mutant{"rollback: witnesses chosen by an old registry log", []edit{{witnessQuery, "max(h.GetGroupCount(), w.groupCount)", "h.GetGroupCount()"}}},
		mutant{"rollback: no query to a group that only the address book has", []edit{{witnessQuery, "isNextAdded && ", "false && isNextAdded && "}}},
		mutant{"rollback: no query to the previous witnesses", []edit{
			{witnessQuery, "isNextActive && w.reportedToNext.Count() == h.GetLayout().Replicas", "isNextActive"},
		}},
		mutant{"snapshot: no check of the generation", []edit{{resume, "generation != d.generation", "false"}}},
		mutant{"snapshot: no check of the anchor while running", []edit{{resume, "d.anchor.highest.IsBefore(anchored)", "false"}}},
		mutant{"snapshot: no reports returned on a new connection", []edit{{"protocol/replica/witness/server.go", "s.observations.Has(peer.Node)", "false"}}},
		mutant{"snapshot: no query after a reconnection", []edit{{resume, "if d.IsAwaitingWitnesses() {", "if false {"}}},
		mutant{"snapshot: no answer to a lower report", []edit{
			{"protocol/replica/witness/server.go", "s.sendObservations(from, 0)", ""},
		}},
		mutant{"snapshot: reports that do not wait for the witnesses", []edit{
			{"protocol/replica/replica.go", "!r.rollbacks.IsAwaitingWitnesses()", "true"},
		}},
		mutant{"snapshot: a later incarnation ignored", []edit{
			{resume, " || d.confirmLostSuccessor(observed.Incarnation, from, m)", ""},
		}},
	)
}
