package main

func init() {
	const witness, groups = "protocol/recovery/witness.go", "protocol/registrylog/groups.go"
	mutants = append(mutants,
		mutant{"retirement: reports that go to group 0 instead of the next group", []edit{
			{witness, "int(group) >= r.host.GetGroupCount()", "group != r.host.Group+1 || int(group) >= r.host.GetGroupCount()"},
		}},
		mutant{"retirement: gossip to retired groups", []edit{{groups, "!book.IsRetired(l.host.Layout, group)", "true"}}},
		mutant{"retirement: a barrier that skips the group after a retired one", []edit{
			{groups, "IsRetired(l.host.Layout, waiting.group)", "IsRetired(l.host.Layout, max(waiting.group, 1)-1) || l.addressBook.book.IsRetired(l.host.Layout, waiting.group)"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"retirement: a barrier that waits for a retired group", []edit{
			{"protocol/registrylog/barrier.go", "l.skipRetiredGroups(entry)", ""},
		}},
		mutant{"retirement: a cold start that waits for retired witnesses", []edit{
			{"model/topology/retirement.go", "for b.IsRetired(layout, next) {", "for false {"},
		}},
	)
}
