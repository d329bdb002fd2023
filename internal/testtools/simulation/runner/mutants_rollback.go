package main

func init() {
	const adoption, anchor = "protocol/replica/adoption.go", "protocol/replica/anchor.go"
	const resume, witnessQuery = "protocol/replica/resume.go", "protocol/replica/witnessquery.go"
	const history = "protocol/replica/history.go"
	mutants = append(mutants,
		mutant{"identity: a store that names no owner", []edit{
			{"protocol/host/identity.go", "h.Put(identityKey, 0, &identity)", "_ = identity"},
		}},
		mutant{"identity: adoption without the registry's signatures", []edit{{adoption, "\ta.checkAuthority()\n", ""}}},
		mutant{"identity: adoption without the fingerprint key", []edit{{adoption, "a.checkFingerprint(&fingerprintKey)", ""}}},
		mutant{"identity: adoption without the incarnations", []edit{{adoption, "\ta.checkIncarnations()\n", ""}}},
		mutant{"identity: adoption without the records' group", []edit{{adoption, "Locate(key); group != h.Group", "Locate(key); false"}}},
		mutant{"rollback: an anchor that a start ignores", []edit{{anchor, "r.observeOwnProgress(r.anchor.highest)", ""}}},
		mutant{"rollback: a booted backup that passes the anchor", []edit{{anchor, "r.hasDivergedFrom(r.anchor.highest)", "false"}}},
		mutant{"rollback: a stop covers earlier incarnations", []edit{
			{"protocol/replica/stops.go", "end.Incarnation == progress.Incarnation && end.Position >= progress.Position", "!end.IsBefore(progress)"},
		}},
		mutant{"rollback: an anchor that the disk's stops do not cover", []edit{{anchor, "!r.stops.coversProgress(anchored)", "false"}}},
		mutant{"restore: entries from an unchecked log", []edit{{"protocol/registrylog/source.go", "if !m.IsUnchecked {", "if true {"}}},
		mutant{"restore: a stale disk keeps its accepted value", []edit{{"protocol/replica/acceptor.go", "if r.state.KnownStale {", "if false {"}}},
		mutant{"restore: the accepted value of a stale peer counts", []edit{{"protocol/replica/acceptor.go", "if m.Active ||", "if true ||"}}},
		mutant{"audit: a client's progress is ignored", []edit{{"protocol/voter/audit.go", "m.Progress != nil &&", "false &&"}}},
		mutant{"audit: an owner that stayed active confirms the progress", []edit{{"protocol/collector/audit.go", "progress.hasStayedActive(slot, reply)", "false"}}},
		mutant{"restore: one unchecked disk outranks the others", []edit{{"protocol/registrylog/fork.go", "isActive || senderCount >", "true || isActive || senderCount >"}}},
		mutant{"rollback: an anchor written after the acknowledgements", []edit{
			{anchor, "a.highest, a.isWriting = progress, true", "a.highest, a.isWriting = progress, true; h.HandleDurable(end)"},
		}},
		mutant{"rollback: an anchor that names an incarnation before the disk does", []edit{{anchor, " || end < a.transitionEnd", ""}}},
		mutant{"rollback: an anchor ahead of the sync", []edit{{anchor, "min(end, h.GetProgressEnd())", "h.GetProgressEnd()"}}},
		mutant{"rollback: witnesses chosen by an old registry log", []edit{{witnessQuery, "max(h.GetGroupCount(), w.groupCount)", "h.GetGroupCount()"}}},
		mutant{"rollback: no query to a group that only the address book has", []edit{{witnessQuery, "isNextAdded && ", "false && isNextAdded && "}}},
		mutant{"rollback: no query to the previous witnesses", []edit{
			{witnessQuery, "isNextActive && w.reportedToNext.Count() == h.Layout.Replicas", "isNextActive"},
		}},
		mutant{"rollback: a witness with a stale disk counts", []edit{{witnessQuery, "if !m.KnownStale {", "if true {"}}},
		mutant{"rollback: late reports are ignored", []edit{{"protocol/replica/recovery.go", "r.recordColdStart()", ""}}},
		mutant{"rollback: a new incarnation's report erases the earlier ones", []edit{
			{history, "kept.Progress.Incarnation == report.Progress.Incarnation", "true"},
		}},
		mutant{"history: forgotten incarnations are ignored", []edit{{"protocol/replica/coldstart.go", "&& r.isForgotten(report)", "&& false"}}},
		mutant{"history: every report of an unchecked disk counts", []edit{{history, "!other.IsUnchecked || h.Layout", "true || h.Layout"}}},
		mutant{"history: no report of an unchecked disk counts", []edit{{history, "&& slices.Contains(known, ", "&& false && slices.Contains(known, "}}},
		mutant{"history: an isolated copy's cold starts are joined", []edit{{history, "!r.isForeignStart(start)", "true"}}},
		mutant{"history: an isolated copy's reports are kept", []edit{
			{history, "s.Incarnations = nil,", "s.Incarnations = s.Reports,"}, {history, "r.state.KnownStale && len(a.histories) > 0", "false"},
		}},
		mutant{"history: restored cold starts are sent", []edit{
			{history, "slices.DeleteFunc(slices.Clone(history.ColdStarts), r.isRestored)", "history.ColdStarts"},
			{"protocol/replica/restore.go", " || head.RestoreID > restoreID && (isKnownStale || !r.host.Active)", ""},
		}},
		mutant{"restore: asked for during a plain restart", []edit{{"protocol/replica/status.go", "case !r.isStaleMajorityConfirmed():", "case false:"}}},
		mutant{"recovery: only the first page of proofs", []edit{{"protocol/replica/proofpages.go", "end < len(list.proofs)", "false"}}},
		mutant{"refill: skipped by a peer that lacks its sources", []edit{{"protocol/replica/compare.go", "r.hasJoinedSources(&m.Refill)", "true"}}},
		mutant{"rollback: a late report of a higher incarnation is not counted", []edit{{resume, "r.markOwnStartStale()", ""}}},
		mutant{"rollback: no reports to the previous group", []edit{{"protocol/replica/witness.go", "group != witnessGroup", "group != witnessGroup && false"}}},
		mutant{"snapshot: no recovery after a pause", []edit{{resume, "\t\tr.recoverAfterDisruption()\n", ""}}},
		mutant{"snapshot: a ballot from before the snapshot", []edit{{"protocol/registrylog/proposer.go", "p.incarnation != incarnation", "false"}}},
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
	progressMutants = append(progressMutants,
		mutant{"history: a stale disk keeps unconfirmed reports", []edit{{history, "r.state.KnownStale && len(a.histories) > 0", "false"}}},
		mutant{"history: fences are not recorded", []edit{{"protocol/replica/reserve.go", "r.recordFence(slot, m.Incarnation)", ""}}},
		mutant{"history: a stale disk is set aside although an intact peer has its entries", []edit{
			{"protocol/registrylog/source.go", "Size() > intactSize", "Size() >= max(intactSize, 1)"},
		}},
		mutant{"history: a relayed fence is saved lazily", []edit{{"protocol/replica/reserve.go", "if r.history.isUnsaved {", "if false {"}}},
		mutant{"history: a replaced history loses fences", []edit{{history, "slices.Concat(incarnations, s.receivedFences[slot])", "incarnations"}}},
		mutant{"rollback: a witness that was never active counts", []edit{{witnessQuery, " || r.state.Progress.Incarnation == 0", ""}}},
		mutant{"restore: an abandoned order on a stale disk", []edit{{"protocol/replica/replica.go", "s.RestoreID = 0", ""}}},
		mutant{"snapshot: cursors into reused positions", []edit{{resume, "r.state.Boots = true, nil", "r.state.Boots = true, r.state.Boots"}}},
		mutant{"snapshot: a pause marks the disk as stale", []edit{{resume, "r.recovery.followsDisruption = true", "r.state.KnownStale = true"}}},
	)
}
