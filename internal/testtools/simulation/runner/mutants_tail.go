package main

func init() {
	const tail = "protocol/registrylog/tail.go"
	mutants = append(mutants,
		mutant{"tail: an earlier release's entries are replayed unconfirmed", []edit{{tail, "if restoreID == 0 ||", "if true ||"}}},
		mutant{"tail: a majority confirms its own entries", []edit{{tail, "l.tail.holders.Count() == l.host.Layout.Replicas-1", "l.tail.holders.Count() >= l.host.Layout.Majority()-1"}}},
		mutant{"tail: a disk with withheld entries is trusted", []edit{{"protocol/recovery/trust.go", "trust == quorum.Trusted && r.log.HasWithheldTail()", "false"}}},
		mutant{"tail: the withheld Paxos register is dropped", []edit{{tail, "l.acceptor, l.tail = l.tail.acceptor, tailState{}", "l.tail = tailState{}"}}},
	)
}
