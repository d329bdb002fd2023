package main

func init() {
	mutants = append(mutants,
		mutant{"links: a re-check is repeated on a new one without an audit", []edit{
			{"protocol/collector/voting.go", "if a.needsRecheckAudit(", "if a.tally.GetAsked() == 0 && a.needsRecheckAudit("},
		}},
		mutant{"links: a coordinator gets a re-check without an audit", []edit{
			{"protocol/collector/attempt.go", " || g.audit.IsRecheck(call.Certificate)", ""},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"audit: a read that another read starts is dropped", []edit{
			{"protocol/coordinator/read.go", "append(revisited, c.reads...)", "revisited"},
		}},
		mutant{"links: a stalled one is never replaced", []edit{
			{"protocol/collector/stall.go", "g.ReplaceIfStalled(slot)", ""},
		}},
		mutant{"links: a partition closes them", []edit{
			{"protocol/collector/linkpool/link.go", "case p.Environment.IsStalled(l):", "case false:"},
		}},
		mutant{"links: spare ones are dialed in a storm", []edit{
			{"protocol/collector/linkpool/dial.go", "g.pool.clock.IsDue(o.spareDialAt) && ", ""},
		}},
		mutant{"links: slow handshakes cause more dials", []edit{
			{"protocol/collector/stall.go", "return a.tally.GetVoted() != 0 && ", "return "},
		}},
	)
}
