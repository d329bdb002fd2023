package batch

import (
	"filippo.io/edwards25519/field"

	"github.com/wilhaven/qcmesh/internal/signature/simd"
)

// extendedPoint is a curve point in extended coordinates. It exists because edwards25519.Point does not export the
// addition of an affine point. The formulas and their variable names are those of Hisil, Wong, Carter and Dawson.
type extendedPoint struct{ x, y, z, t field.Element }

// addend is a table entry, to be negated if negative is 1.
type addend struct {
	entry    simd.Entry
	negative uint64
}

// getFactors returns y+x and y-x, which negation swaps. Indexing avoids an unpredictable branch.
func (q *addend) getFactors() (sum, difference *[32]byte) {
	factors := [2]*[32]byte{&q.entry.Sum, &q.entry.Difference}
	return factors[q.negative&1], factors[^q.negative&1]
}

// computeSum sets p to the result of steps, given the addend of each step.
func (p *extendedPoint) computeSum(addends *[stepCount]addend) {
	*p = extendedPoint{}
	p.y.One()
	p.z.One()
	for i := range addends {
		p.add(&addends[i])
		for range steps.doublingCounts[i] {
			p.double()
		}
	}
}

func decodeElement(e *field.Element, encoding *[32]byte) *field.Element {
	_, _ = e.SetBytes(encoding[:]) // fails only for a length other than 32
	return e
}

func (p *extendedPoint) add(q *addend) {
	negative := q.negative & 1 // negating 2dxy swaps f with g
	sum, difference := q.getFactors()
	var a, b, c, d, e, h field.Element
	var fg [2]field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), decodeElement(&e, difference))
	b.Multiply(b.Add(&p.y, &p.x), decodeElement(&h, sum))
	c.Multiply(&p.t, decodeElement(&c, &q.entry.Product))
	d.Add(&p.z, &p.z)
	fg[negative].Subtract(&d, &c)
	fg[negative^1].Add(&d, &c)
	p.setProducts(e.Subtract(&b, &a), &fg[0], &fg[1], h.Add(&b, &a))
}

func (p *extendedPoint) double() {
	var a, b, c, e, f, g, h field.Element
	a.Square(&p.x)
	b.Square(&p.y)
	c.Square(&p.z)
	e.Square(e.Add(&p.x, &p.y))
	e.Subtract(h.Add(&a, &b), &e)
	f.Add(g.Subtract(&a, &b), c.Add(&c, &c))
	p.setProducts(&e, &f, &g, &h)
}

func (p *extendedPoint) setProducts(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.t.Multiply(e, h)
	p.z.Multiply(f, g)
}
