package main

func init() {
	const peerSet = "protocol/recovery/peerset/firststart.go"
	mutants = append(mutants,
		mutant{"first start: a group's ID is not compared with the registry log", []edit{{"protocol/host/host.go", "return isBound && id != bound", "return false && isBound && id != bound"}}},
		mutant{"first start: the ID is not random", []edit{{peerSet, "codec.Append(nil, &reserved)", "codec.Append(nil, &reserved)[:0]"}}},
		mutant{"first start: an ID is inherited from one disk", []edit{{peerSet, "s.countOwners(holders|emptied, ", "s.countOwners(owners|emptied, "}}},
		mutant{"first start: an unused disk of an earlier release keeps the reserved ID", []edit{{"protocol/recovery/disk.go", "s.upgradeFirstStartID(h)", ""}}},
		mutant{"first start: a stored restore order gives the reserved ID", []edit{{peerSet, "if s.disk.HasRestoreOrder() {", "if s.disk.HasRestoreOrder() || s.host.IsRestorePending() {"}}},
	)
	progressMutants = append(progressMutants,
		mutant{"first start: an epoch is placed on an unbound group", []edit{{"protocol/registrylog/waiters.go", " && w.bindings.checkComplete() == nil", ""}}},
		mutant{"first start: an active minority keeps its ID", []edit{{"protocol/recovery/attempt.go", "a.peers.RequestNewFirstStart()", ""}}},
	)
}
