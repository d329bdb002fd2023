package main

func init() {
	mutants = append(mutants,
		mutant{"reservations for a copy at any address", []edit{
			{"protocol/replica/recovery/server.go", "from.WithoutLink(), &wire.ReserveReply", "from, &wire.ReserveReply"},
		}},
		mutant{"witness replies for a copy at any address", []edit{
			{"protocol/replica/witness/server.go", "from = from.WithoutLink()", ""},
		}},
		mutant{"a recovering node that supersedes its peers", []edit{
			{"protocol/replica/replica.go", "case !r.IsComplete():", "case false:"},
		}},
		mutant{"a recovering node that restarts a majority", []edit{
			{"protocol/replica/recovery/fenced.go", "fenced.Count() < h.GetLayout().Majority() && ", ""},
		}},
		mutant{"incarnations that a restore does not raise", []edit{
			{"protocol/replica/recovery/restore.go", "return quorum.Incarnation(max(", "return 0 * quorum.Incarnation(max("},
		}},
		mutant{"a split view on a recovering node's log", []edit{
			{"protocol/registrylog/fork/fork.go", "case m.RestoreID == ownRestoreID && m.Active:", "case m.RestoreID == ownRestoreID:"},
		}},
		mutant{"a split view on a log from before a restore", []edit{
			{"protocol/registrylog/fork/fork.go", "case m.RestoreID == ownRestoreID && m.Active:", "case m.Active:"},
		}},
		mutant{"no split view between active nodes", []edit{
			{"protocol/registrylog/fork/fork.go", "case m.RestoreID == ownRestoreID && m.Active:", "case m.RestoreID == ownRestoreID && m.Active && !h.IsActive():"},
		}},
		mutant{"a forked disk set aside without a later restore", []edit{
			{"protocol/registrylog/fork/fork.go", "case m.RestoreID > ownRestoreID && !h.IsActive():", "case m.RestoreID >= ownRestoreID && !h.IsActive():"},
		}},
		mutant{"evidence listed during a restore", []edit{
			{"protocol/registrylog/consensus.go", "RestoreID: h.GetRestoreID(),", ""},
		}},
	)
}
