package main

var trustEveryLink = edit{"protocol/links.go", "if from.Link == 0 {", "if true {"}

func init() {
	mutants = append(mutants,
		mutant{"messages from a copy at any address", []edit{trustEveryLink}},
		mutant{"reservations for a copy at any address", []edit{
			trustEveryLink,
			{"protocol/recovery/reserve.go", "getAddressedPeer(from), &wire.ReserveReply", "from, &wire.ReserveReply"},
		}},
		mutant{"witness replies for a copy at any address", []edit{
			trustEveryLink,
			{"protocol/recovery/reports.go", "from = getAddressedPeer(from)", ""},
		}},
		mutant{"a recovering node that supersedes its peers", []edit{
			{"protocol/recovery/reports.go", "case !h.Active || m.IsEarly:", "case m.IsEarly:"},
		}},
		mutant{"a recovering node that restarts a majority", []edit{
			{"protocol/recovery/peerset/set.go", "fenced.Count() < h.Layout.Majority() && ", ""},
		}},
		mutant{"incarnations that a restore does not raise", []edit{
			{"protocol/recovery/restore.go", "return quorum.Incarnation(max(", "return 0 * quorum.Incarnation(max("},
			{"protocol/recovery/peerset/set.go", "max(s.host.Vector[slot], floor)", "max(s.host.Vector[slot], 0*floor)"},
		}},
		mutant{"a split view on a recovering node's log", []edit{
			{"protocol/registrylog/fork.go", "case m.RestoreID == ownRestoreID && m.Active:", "case m.RestoreID == ownRestoreID:"},
		}},
		mutant{"a split view on a log from before a restore", []edit{
			{"protocol/registrylog/fork.go", "case m.RestoreID == ownRestoreID && m.Active:", "case m.Active:"},
		}},
		mutant{"no split view between active nodes", []edit{
			{"protocol/registrylog/fork.go", "case m.RestoreID == ownRestoreID && m.Active:", "case m.RestoreID == ownRestoreID && m.Active && !h.Active:"},
		}},
		mutant{"a forked disk set aside without a later restore", []edit{
			{"protocol/registrylog/fork.go", "case m.RestoreID > ownRestoreID && !", "case m.RestoreID >= ownRestoreID && !"},
		}},
		mutant{"evidence listed during a restore", []edit{
			{"protocol/registrylog/voting.go", "RestoreID: *h.RestoreID,", ""},
		}},
	)
}
