package batch

import "iter"

// engineKind is an engine on one instruction set.
type engineKind struct {
	name      string
	newEngine func() engine
	activate  func() // selects the instruction set for the whole process
}

var engineKinds = []engineKind{{"generic", func() engine { return newSerialEngine(verifyWithVoi) }, func() {}}}

// activateEngines activates and yields each engine that runs on this CPU.
func activateEngines() iter.Seq[engineKind] {
	return func(yield func(engineKind) bool) {
		for _, kind := range engineKinds {
			if kind.activate(); !yield(kind) {
				return
			}
		}
	}
}
