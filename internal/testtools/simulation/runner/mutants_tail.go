package main

func init() {
	const tail = "protocol/registrylog/tail.go"
	mutants = append(mutants,
		mutant{"tail: an earlier release's entries are replayed unconfirmed", []edit{{tail, "if restoreID == 0 ||", "if true ||"}}},
		mutant{"tail: owners confirm entries for which they have not voted", []edit{{tail, "max(h.Registry.Size(), e.tail.getVotedSize())", "log.Size()"}}},
		mutant{"tail: a minority's registers confirm entries", []edit{{tail, "sizes[len(sizes)-h.Layout.Majority()]", "sizes[len(sizes)-1]"}}},
		mutant{"tail: a disk with withheld entries is trusted", []edit{{"protocol/recovery/disktrust.go", "trust == quorum.Trusted && d.log.Entries.HasWithheldTail()", "false"}}},
		mutant{"tail: the withheld Paxos register is dropped", []edit{{tail, "e.acceptor.Reinstate(e.tail.acceptor)", ""}}},
	)
}
