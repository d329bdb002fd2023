package main

func init() {
	const catchUp, recovery = "protocol/replica/recovery/catchup.go", "protocol/replica/recovery/recovery.go"
	const missing, roundServer = "protocol/replica/catchup/missing.go", "protocol/replica/catchup/server.go"
	const merge, peerSet = "protocol/replica/records/server.go", "protocol/replica/peerset/set.go"
	// No missing set has a key of a metadata space.
	const isServingNewKeys = "s.isServingKey(storage.Key{Space: host.FirstMetadataSpace})"
	mutants = append(mutants, []mutant{
		{"catch-up: highest rounds from too few peers", []edit{
			{missing, "l.finished.Count() < requiredCount", "l.finished.Count() < requiredCount-1"},
		}},
		{"catch-up: highest rounds from the first page only", []edit{
			{missing, "if len(highestKeys) == 0 {", "if true {"},
		}},
		{"catch-up: highest rounds from a later start of the peer", []edit{
			{roundServer, "m.End.Boot != s.boot || ", ""},
		}},
		{"catch-up: highest rounds without the peer's prunes", []edit{
			{roundServer, "h.DependOn(h.GetRegistry().Size())", "h.DependOn(0)"},
		}},
		{"catch-up: highest rounds without sealed epochs", []edit{
			{roundServer, "for _, space := range spaces {", "for _, space := range spaces {\n" +
				"if epoch := h.GetRegistry().FindEpochByID(space.Space); epoch != nil && epoch.IsSealed(space.HighestRound) { continue }"},
		}},
		{"catch-up: a missing set without the highest round", []edit{
			{missing, "key.Round <= highest", "key.Round < highest"},
		}},
		{"catch-up: a vote on a missing key", []edit{
			{"protocol/intake/admit.go", "IsServingKey(key)", "IsServingNewKeys()"},
			{"protocol/voter/vote.go", "IsServingKey(o.GetKey())", "IsServingNewKeys()"},
		}},
		{"catch-up: a merge of a missing key", []edit{
			{merge, "|| !s.isServingKey(m.Key)", "|| !" + isServingNewKeys},
			{merge, "!s.isServingKey(m.Key) ||", "!" + isServingNewKeys + " ||"},
		}},
		{"catch-up: a read of a missing key", []edit{
			{merge, "if !s.isServingKey(m.Key) {", "if !" + isServingNewKeys + " {"},
		}},
		{"catch-up: a salvaged disk that is not known stale", []edit{
			{"protocol/replica/metadata/store.go", "s.KnownStale, s.Boots = true, nil", "s.KnownStale, s.Boots = s.KnownStale || h.GetStore().GetOrigin() == storage.OriginEmpty, nil"},
		}},
		{"catch-up: a half-filled disk as a source", []edit{
			{"protocol/replica/recovery/server.go", "s.recovery.IsComplete(),", "s.host.IsActive(),"},
			{peerSet, "!choice.IsRestoring &&", "false &&"},
		}},
		{"catch-up: a half-filled disk that is not known stale", []edit{
			{recovery, "if r.restoreID > 0 {", "if true {"},
		}},
		{"catch-up: a missing set that outlives its incarnation", []edit{
			{recovery, "if h.IsActive() && r.getHighestIncarnation()", "if false && r.getHighestIncarnation()"},
			{recovery, "r.membership.IsRecovering() && (r.incarnation", "(r.incarnation"},
			{"protocol/replica/recovery/replies.go", "r.recoverAbove(fenced)", ""},
		}},
		{"catch-up: no anchor until the copy ends", []edit{
			{"protocol/replica/forwarding.go", "{ r.rollbacks.HandleDurable(end) }", "{ if r.IsComplete() { r.rollbacks.HandleDurable(end) } }"},
		}},
		{"catch-up: no reports until the copy ends", []edit{
			{"protocol/replica/witness/reporter.go", "if !h.IsActive() ||", "if !isComplete ||"},
		}},
		{"catch-up: a vote before the witnesses have answered", []edit{
			{catchUp, "r.attempt.witnesses.IsIncomplete() || ", ""},
		}},
		{"catch-up: a vote before all peers have answered", []edit{
			{catchUp, " || r.attempt.answered != r.host.GetOtherOwners()", ""},
		}},
		{"catch-up: a cold start that skips a peer which was once stale", []edit{
			{peerSet, "if !m.KnownStale {", "if false {"},
		}},
		{"catch-up: a half-filled disk that is ready", []edit{
			{"protocol/replica/replica.go", "r.IsServingNewKeys() && r.IsComplete()", "r.IsServingNewKeys()"},
		}},
	}...)
	progressMutants = append(progressMutants, []mutant{
		{"catch-up: a restore that leaves disks known stale", []edit{
			{recovery, "\t\tr.membership.ClearKnownStale()\n", ""},
		}},
		{"catch-up: a cold start that waits for a stale disk", []edit{
			{peerSet, "counted |= s.optional & s.fenced", ""},
		}},
		{"catch-up: an abstention from an audit", []edit{
			{"protocol/voter/audit.go", "IsServingNewKeys()", "IsServing()"},
		}},
		{"catch-up: an audit answered from a half-filled disk", []edit{
			{"protocol/voter/audit.go", "case !v.replica.IsServingKey(key):", "case false:"},
		}},
		{"catch-up: anti-entropy from a half-filled disk", []edit{
			{"protocol/replica/replica.go", "m.IsComplete && ", ""},
		}},
	}...)
}
