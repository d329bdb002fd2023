package main

func init() {
	progressMutants = append(progressMutants, mutant{"a client that waits for an unresponsive owner instead of one that declined", []edit{
		{"protocol/collector/optional.go", " || !o.fallbackAt.IsZero() && c.clock.IsDue(o.fallbackAt)", ""},
	}})
}
