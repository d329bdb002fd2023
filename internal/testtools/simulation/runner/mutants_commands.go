package main

func init() {
	mutants = append(mutants,
		mutant{"commands: a restore that replays no lost epoch", []edit{
			{"operations/admin/replay.go", "if state.FindEpoch(committee.Name, committee.Epoch) == nil {", "if false {"},
		}},
		mutant{"commands: a restore that only restores the registry group", []edit{
			{"operations/restore/selection.go", "!options.AllGroups && !slices.Contains(selected, group)", "group != topology.RegistryGroup && !slices.Contains(selected, group)"},
			{"operations/admin/reconcile.go", "contradicted := index.ListContradicted(state)", "var contradicted []journal.Confirmation"},
		}},
		mutant{"commands: an address book that one owner commits", []edit{
			{"operations/meshclient/replies.go", "o.CountOwners(nodes, group) >= o.Layout.Majority()", "o.CountOwners(nodes, group) > 0"},
		}},
		mutant{"commands: a growth that waits for no step", []edit{
			{"operations/membership/growth.go", "a.WaitForFreshStatuses(ctx, a.ListNodesWithUncounted(), check)", "a.FetchStatuses(ctx, a.ListNodesWithUncounted()), error(nil)"},
		}},
	)
}
