package main

func init() {
	mutants = append(mutants,
		mutant{"a paused owner of five counts itself", []edit{{"protocol/recovery/peerset/count.go", " && s.disk.MayBeSilent():", " && false:"}}},
		mutant{"a reopening of the store ends a pause", []edit{{"protocol/recovery/memoryanchor.go", "wasDisrupted: d.wasDisrupted", ""}}},
	)
}
