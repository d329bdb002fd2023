package main

func init() {
	const adoption, anchor = "protocol/replica/adoption.go", "protocol/replica/anchor.go"
	const resume, witnessQuery = "protocol/replica/resume.go", "protocol/replica/witnessquery.go"
	mutants = append(mutants,
		mutant{"identity: a store that names no owner", []edit{
			{"protocol/host/identity.go", "h.Put(identityKey, 0, &identity)", "_ = identity"},
		}},
		mutant{"identity: adoption without the registry's signatures", []edit{{adoption, "\ta.checkAuthority()\n", ""}}},
		mutant{"identity: adoption without the fingerprint key", []edit{{adoption, "a.checkFingerprint(&fingerprintKey)", ""}}},
		mutant{"identity: adoption without the incarnations", []edit{{adoption, "\ta.checkIncarnations()\n", ""}}},
		mutant{"identity: adoption without the records' group", []edit{{adoption, "Locate(key); group != h.Group", "Locate(key); false"}}},
		mutant{"rollback: an anchor that a start ignores", []edit{{anchor, "r.observeOwnProgress(r.anchor.highest)", ""}}},
		mutant{"rollback: an anchor written after the acknowledgements", []edit{
			{"protocol/verifier.go", "v.Replica.HandleDurable(end)", "defer v.Replica.HandleDurable(end)"},
		}},
		mutant{"rollback: an anchor that names an incarnation before the disk does", []edit{{anchor, " && end >= activation.Position", ""}}},
		mutant{"rollback: an anchor ahead of the sync", []edit{{anchor, "min(end, r.host.GetProgressEnd())", "r.host.GetProgressEnd()"}}},
		mutant{"rollback: witnesses chosen by an old registry log", []edit{{witnessQuery, "max(h.GetGroupCount(), w.groupCount)", "h.GetGroupCount()"}}},
		mutant{"rollback: no query to a group that only the address book has", []edit{{witnessQuery, "isNextAdded && ", "false && isNextAdded && "}}},
		mutant{"rollback: no query to the previous witnesses", []edit{
			{witnessQuery, "isNextActive && w.reportedToNext.Count() == h.Layout.Replicas", "isNextActive"},
		}},
		mutant{"snapshot: no check of the generation", []edit{{resume, "generation != r.resume.generation", "false"}}},
		mutant{"snapshot: no check of the anchor while running", []edit{{resume, "r.anchor.highest.IsBefore(anchored)", "false"}}},
		mutant{"snapshot: no reports returned on a new connection", []edit{{resume, "r.findObservation(peer.Node) >= 0", "false"}}},
		mutant{"snapshot: no query after a reconnection", []edit{{resume, "if r.isAwaitingWitnesses() {", "if false {"}}},
		mutant{"snapshot: no answer to a lower report", []edit{
			{"protocol/replica/witness.go", "r.sendObservations(from, 0)", ""},
		}},
		mutant{"snapshot: reports that do not wait for the witnesses", []edit{
			{"protocol/replica/witness.go", " || r.isAwaitingWitnesses()", ""},
		}},
		mutant{"snapshot: a later incarnation ignored", []edit{
			{resume, " || r.confirmLostSuccessor(observed.Incarnation, from, m)", ""},
		}},
	)
}
