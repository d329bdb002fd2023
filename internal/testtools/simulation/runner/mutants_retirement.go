package main

func init() {
	const witness, groups = "protocol/replica/witness/reporter.go", "protocol/registrylog/gossip/overlay.go"
	mutants = append(mutants,
		mutant{"retirement: the retired witnesses' reports are lost", []edit{
			{"model/topology/retirement.go", "address.MinProgress.Join(observed[node])", "Progress{}"},
		}},
		mutant{"retirement: reports that go to group 0 instead of the next group", []edit{
			{witness, "int(group) >= r.host.GetGroupCount()", "group != r.host.GetGroup()+1 || int(group) >= r.host.GetGroupCount()"},
		}},
		mutant{"retirement: answers of retired witnesses count for their successors", []edit{
			{"protocol/replica/witness/survey.go", "w.next, w.fromNext, w.reportedToNext = next, 0, 0", "w.next = next"},
		}},
		mutant{"retirement: gossip to retired groups", []edit{{groups, "!book.IsRetired(o.host.GetLayout(), group)", "true"}}},
		mutant{"retirement: a barrier that skips the group after a retired one", []edit{
			{"protocol/registrylog/barrier/tracker.go", "IsRetired(t.host.GetLayout(), waiting.group)", "IsRetired(t.host.GetLayout(), max(waiting.group, 1)-1) || t.addresses.GetBook().IsRetired(t.host.GetLayout(), waiting.group)"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"retirement: a barrier that waits for a retired group", []edit{
			{"protocol/registrylog/barrier/tracker.go", "t.skipRetiredGroups(entry)", ""},
		}},
		mutant{"retirement: a cold start that waits for retired witnesses", []edit{
			{"model/topology/retirement.go", "for b.IsRetired(layout, next) {", "for false {"},
		}},
	)
}
