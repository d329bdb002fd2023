package main

func init() {
	mutants = append(mutants,
		mutant{"void: a mark that no owner disputes", []edit{
			{"protocol/replica/dispute.go", "len(t.byKey) < maxDisputeCount", "false"},
		}},
		mutant{"void: a mark that a minority refuses", []edit{
			{"protocol/replica/dispute.go", ".Count() >= h.Layout.Majority()", ".Count() >= h.Layout.Majority()-1"},
		}},
		mutant{"void: a mark that further signers do not revive", []edit{
			{"model/record/void.go", "wasVoid && !hasGrown", "wasVoid"},
		}},
	)
}
