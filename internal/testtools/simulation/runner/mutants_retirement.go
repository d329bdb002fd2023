package main

func init() {
	const groups = "protocol/membership/neighbors.go"
	mutants = append(mutants,
		mutant{"retirement: reports that go to group 0 instead of the next group", []edit{
			{"protocol/recovery/witness/groups.go", "int(group) >= g.host.GetGroupCount()", "group != g.host.Group+1 || int(group) >= g.host.GetGroupCount()"},
		}},
		mutant{"retirement: gossip to retired groups", []edit{{groups, "!book.IsRetired(v.host.Layout, group)", "true"}}},
		mutant{"retirement: a barrier that skips the group after a retired one", []edit{
			{"protocol/barrier/tracker.go", "IsRetired(t.host.Layout, waiting.group)", "IsRetired(t.host.Layout, max(waiting.group, 1)-1) || t.members.GetAddressBook().IsRetired(t.host.Layout, waiting.group)"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"retirement: a barrier that waits for a retired group", []edit{
			{"protocol/barrier/tracker.go", "t.skipRetiredGroups(entry)", ""},
		}},
		mutant{"retirement: a cold start that waits for retired witnesses", []edit{
			{"model/topology/retirement.go", "for b.IsRetired(layout, next) {", "for false {"},
		}},
	)
}
