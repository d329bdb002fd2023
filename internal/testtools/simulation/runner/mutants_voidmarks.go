package main

func init() {
	mutants = append(mutants,
		mutant{"void: a mark that no owner disputes", []edit{
			{"protocol/replica/disputetable.go", "len(t.entries) == maxDisputeCount", "true"},
		}},
		mutant{"void: a mark that a minority refuses", []edit{
			{"protocol/replica/dispute.go", ".Count() >= h.Layout.Majority()", ".Count() >= h.Layout.Majority()-1"},
		}},
		mutant{"void: a mark that further signers do not revive", []edit{
			{"model/record/mark.go", "coversSets(r.ListSignerSets(&r.VoidMarks[index]), sets)", "true"},
		}},
		mutant{"void: a dispute on grounds that a recovery has copied", []edit{
			{"protocol/replica/lastactive.go", "epoch.Version <= a.size", "true"},
		}},
		mutant{"void: a dispute on evidence that a recovery has copied", []edit{
			{"protocol/replica/lastactive.go", "[a.evidenceCount:]", "[:0]"},
		}},
		mutant{"void: a dispute on a seal that a recovery has copied", []edit{
			{"protocol/replica/lastactive.go", "state.Seals.WasSealed(epoch, round)", "epoch.IsSealed(round)"},
		}},
		mutant{"void: a dispute on parents that a recovery has copied", []edit{
			{"model/lineage/edgeprefix.go", "int(next) <= edgeCount", "true"},
		}},
		mutant{"void: a dispute on an unlogged proof that a recovery has copied", []edit{
			{"protocol/replica/lastactive.go", "; isProven {", "; isProven || a.proofs.GetProven(epoch).Has(index) {"},
		}},
		mutant{"void: a dispute of an abandoned disk", []edit{
			{"protocol/replica/dispute.go", "!p.recovery.IsKnownStale() && p.lastActive.hasOnlyOwnSuccessors()", "true"},
		}},
		mutant{"void: a dispute on the facts of an interrupted recovery", []edit{
			{"protocol/replica/lastactive.go", "a.reset(size, stored.evidenceCount)", "a.reset(h.Registry.Size(), stored.evidenceCount)"},
		}},
		mutant{"void: a dispute after a salvage during a recovery", []edit{
			{"protocol/replica/replica.go", "case h.Store.GetOrigin() != storage.OriginFormatted:", "case h.Store.GetOrigin() != storage.OriginFormatted && disk.WasActive:"},
		}},
	)
	progressMutants = append(progressMutants,
		mutant{"void: no dispute on an unlogged proof", []edit{
			{"protocol/replica/dispute.go", "|p.proofs.GetProven(epoch)", ""},
		}},
		mutant{"void: a recovery that forgets the unlogged proofs of its disk", []edit{
			{"protocol/replica/lastactive.go", "ListVerifiedProofs(maxProvenSignerCount)", "ListVerifiedProofs(0)"},
		}},
	)
}
