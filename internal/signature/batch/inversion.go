package batch

import "fmt"

// fieldElement is a pointer to the field element type of an engine.
type fieldElement[Element any] interface {
	*Element
	Multiply(a, b *Element) *Element
	Invert(a *Element) *Element
}

// invertAll sets inverses[i] to 1/values[i] with one inversion and three multiplications per value.
//
// The values are z coordinates, and no curve point has z = 0. A zero could come only from a corrupt table, and would
// make every inverse zero, so invertAll panics rather than let it decide a signature.
func invertAll[Element any, E fieldElement[Element]](inverses, values []Element, hasZero func(E) bool) {
	if len(values) == 0 {
		return
	}
	running := E(&inverses[0])
	*running = values[0]
	for i := 1; i < len(values); i++ {
		inverses[i] = *running
		running.Multiply(running, &values[i])
	}
	if hasZero(running) {
		panic(fmt.Sprintf("comb: the product of %d z coordinates is 0", len(values)))
	}
	running.Invert(running)
	for i := len(values) - 1; i > 0; i-- {
		E(&inverses[i]).Multiply(&inverses[i], running)
		running.Multiply(running, &values[i])
	}
}
