package main

func init() {
	const adoption, acceptor = "protocol/recovery/adoption.go", "protocol/recovery/acceptor.go"
	const disruption = "protocol/recovery/disruption.go"
	mutants = append(mutants,
		mutant{"identity: a store that names no owner", []edit{
			{"protocol/host/identity.go", "h.Put(identityKey, 0, &identity)", "_ = identity"},
		}},
		mutant{"identity: adoption without the registry's signatures", []edit{{adoption, "\ta.checkAuthority()\n", ""}}},
		mutant{"identity: adoption without the fingerprint key", []edit{{adoption, "a.checkFingerprint(&fingerprintKey)", ""}}},
		mutant{"identity: adoption without the incarnations", []edit{{adoption, "\ta.checkIncarnations()\n", ""}}},
		mutant{"identity: adoption without the records' group", []edit{{adoption, "Locate(key); group != h.Group", "Locate(key); false"}}},
		mutant{"restore: an unvouched disk is set aside for an entry that only acceptors have", []edit{{"protocol/registrylog/sync.go", "if reply.HasValue {", "if false {"}}},
		mutant{"restore: entries from an unchecked log", []edit{{"protocol/registrylog/source.go", "if !m.IsUnchecked {", "if true {"}}},
		mutant{"restore: a stale disk keeps its accepted value", []edit{{acceptor, "if !c.keepsAcceptedValue() {\n\t\tc.own", "if false {\n\t\tc.own"}}},
		mutant{"restore: the accepted value of a stale peer counts", []edit{{acceptor, "trust == quorum.Trusted", "true"}}},
		mutant{"restore: one unchecked disk outranks the others", []edit{{"protocol/registrylog/fork.go", "isActive || senderCount >", "true || isActive || senderCount >"}}},
		mutant{"restore: asked for on the replies of one attempt", []edit{
			{"protocol/recovery/run.go", ".Intersect(a.earlierLoss)", ""},
		}},
		mutant{"recovery: only the first page of proofs", []edit{{"protocol/recovery/proofpages.go", "end < len(list.proofs)", "false"}}},
		mutant{"snapshot: a ballot from before the snapshot", []edit{{"protocol/paxos/proposer.go", "p.incarnation != incarnation", "false"}}},
		mutant{"snapshot: no reports returned on a new connection", []edit{{disruption, "r.reports.HasReceived(peer.Node)", "false"}}},
		mutant{"snapshot: no query after a reconnection", []edit{{"protocol/recovery/witness/resume.go", "if d.IsAwaitingWitnesses() {", "if false {"}}},
		mutant{"snapshot: no answer to a lower report", []edit{{"protocol/recovery/reports.go", "r.sendObservations(from, 0)", ""}}},
		mutant{"snapshot: reports that do not wait for the witnesses", []edit{{"protocol/recovery/reports.go", " && !r.resume.IsAwaitingWitnesses()", ""}}},
		mutant{"snapshot: a later incarnation ignored", []edit{{"protocol/recovery/witness/resume.go", " || d.confirmLostSuccessor(observed.Incarnation, from, m)", ""}}},
	)
	progressMutants = append(progressMutants,
		mutant{"restore: a stale disk is set aside although an intact peer has its entries", []edit{
			{"protocol/registrylog/source.go", "Size() > intactSize", "Size() >= max(intactSize, 1)"},
		}},
		mutant{"restore: an abandoned order on a stale disk", []edit{{"protocol/recovery/owndisk.go", "s.RestoreID = 0", ""}}},
		mutant{"snapshot: a fetch that returns metadata", []edit{{"protocol/replica/server.go", "if key.Space < host.FirstMetadataSpace {", "if true {"}}},
		mutant{"snapshot: cursors into reused positions", []edit{
			{disruption, "r.records.ForgetBoots(0)", ""},
			{"protocol/replica/server.go", "s.cursors.resolveCursor(served)", "s.cursors.resolveCursor(m.From)"},
		}},
		mutant{"snapshot: a cursor that the process has not served is no signal", []edit{{"protocol/replica/server.go", "served != m.From && served.Boot == s.cursors.boot {", "served.Boot == s.cursors.boot {\nserved = m.From\n} else if false {"}}},
		mutant{"snapshot: a restart hides cursors into reused positions", []edit{{"protocol/replica/server.go", "s.cursors.resolveCursor(served)", "s.cursors.resolveCursor(m.From)"}}},
	)
}
