package main

func init() {
	const (
		keys    = "protocol/replica/earlyvotes.go"
		rounds  = "protocol/replica/roundscan.go"
		keyCopy = "protocol/replica/keycopy.go"
		merge   = "protocol/replica/merge.go"
	)
	mutants = append(mutants,
		mutant{"early: the highest round counts as new", []edit{{keys, "key.Round > highest", "key.Round >= highest"}}},
		mutant{"early: an outlier counts as new", []edit{{keys, " && !e.outliers[key]", ""}}},
		mutant{"early: one peer's rounds suffice", []edit{{rounds, " && g.recovery.CanVoteAfterReading(e.selectListing(first))", ""}}},
		mutant{"early: one page of rounds suffices", []edit{{rounds, "e.firstSpace = first", "e.firstSpace = 0"}}},
		mutant{"early: one peer's record suffices", []edit{{keyCopy, "g.recovery.CanVoteAfterReading(open.joined)", "open.joined != 0"}}},
		mutant{"early: the record is not joined", []edit{{keyCopy, "if own != nil {", "if own != nil && false {"}}},
		mutant{"early: a vote after a failed copy", []edit{{"protocol/coordinator/vote.go", "!c.replica.Keys.IsServingKey(o.key)", "!c.replica.IsVoting()"}}},
		mutant{"early: a merge after a failed copy", []edit{{merge, "!r.Keys.IsServingKey(m.Key) || ", "!r.IsVoting() || "}}},
		mutant{"early: a read after a failed copy", []edit{{merge, "if !r.Keys.IsServingKey(m.Key) {", "if !r.IsVoting() {"}}},
		mutant{"early: a half-filled disk is trusted", []edit{
			{"protocol/recovery/incarnation.go", "\tif i.host.Active ||", "\tif i.mayVoteEarly() {\nowner.Trust = quorum.Trusted\n}\nif i.host.Active ||"},
		}},
		mutant{"early: the keys outlast their incarnation", []edit{
			{keys, "g.earlyKeys = nil", ""},
			{"protocol/replica/recovered.go", "r.Keys.earlyKeys = newEarlyKeys()", "if r.Keys.earlyKeys == nil {\nr.Keys.earlyKeys = newEarlyKeys()\n}"},
		}},
		mutant{"early: a list from before the last fence counts", []edit{{keys, "e.scans[slot] = roundScan{}", ""}}},
		mutant{"early: a record without its sender's prunes", []edit{{"protocol/replica/server.go", "reply.Dependency = h.DependOn(h.Registry.Size())", ""}}},
		mutant{"early: rounds without their sender's prunes", []edit{
			{"protocol/replica/server.go", "\t\th.Send(from, reply)", "if _, isRounds := reply.(*wire.RoundScanReply); isRounds {\nheader.Dependency = h.DependOn(0)\n}\nh.Send(from, reply)"},
		}},
		mutant{"early: votes during a restore", []edit{{"protocol/recovery/restore.go", "{ return d.HasRestoreOrder() || d.host.IsRestorePending() }", "{ return false }"}}},
		mutant{"early: a vote with a successor's incarnation", []edit{{"protocol/recovery/earlyvotes.go", "!i.isSuperseded() && ", ""}}},
		mutant{"early: endorsements take their vector later", []edit{{merge, "h.Active && reply.Endorsed", "reply.Endorsed"}}},
		mutant{"early: votes outlast the disk's trust", []edit{{"protocol/recovery/trust.go", "r.incarnation.endEarlyVotes()", ""}}},
	)
}
