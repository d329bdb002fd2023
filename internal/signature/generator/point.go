package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited", for a = -1, and the
// variables a to h have the names used there. Every function reads all of its inputs before it writes out.

// point is the addresses of the extended coordinates of a Point.
type point struct{ x, y, z, t operand.Mem }

func locateCoordinates(base operand.Mem, coordinateBytes int) point {
	return point{base, base.Offset(coordinateBytes), base.Offset(2 * coordinateBytes), base.Offset(3 * coordinateBytes)}
}

func loadPoint(name string) point { return locateCoordinates(loadPointer(name), elementBytes) }

type multiplication struct{ destination, left, right operand.Mem }

// listProducts returns the last stage of both addition and doubling.
func (p point) listProducts(e, f, g, h operand.Mem) []multiplication {
	return []multiplication{{p.x, e, f}, {p.y, g, h}, {p.t, e, h}, {p.z, f, g}}
}

func (p point) loadSum() element {
	return carryLimbs(addElements(loadElement(p.y), loadElement(p.x)))
}

func (p point) loadDifference() element {
	return carryLimbs(subtractElements(loadElement(p.y), loadElement(p.x)))
}

func loadCarried(address operand.Mem) element { return carryLimbs(loadElement(address)) }

// frame is 64-byte aligned stack space for the elements that do not fit in registers.
type frame struct {
	next      operand.Mem
	freeCount int
}

func allocateFrame(elementCount int) *frame {
	base := build.GP64()
	build.LEAQ(build.AllocLocal(elementCount*elementBytes+vectorBytes).Offset(vectorBytes-1), base)
	build.ANDQ(operand.I8(-vectorBytes), base)
	return &frame{operand.Mem{Base: base}, elementCount}
}

func (f *frame) spillElement(a element) operand.Mem {
	if f.freeCount == 0 {
		panic("spillElement: the elementCount of allocateFrame is exceeded")
	}
	address := f.next
	f.next, f.freeCount = address.Offset(elementBytes), f.freeCount-1
	storeElement(address, a)
	return address
}

func storeProducts(e, f, g, h operand.Mem) {
	for _, product := range loadPoint("out").listProducts(e, f, g, h) {
		storeElement(product.destination, multiplyElements(loadElement(product.left), loadElement(product.right)))
	}
}

// addPrepared sets out to p + q, given q's y+x, y-x and 2dt, and the product of both z coordinates.
func addPrepared(stack *frame, p point, sum, difference, scaledT, zProduct operand.Mem) {
	a := multiplyElements(p.loadDifference(), loadElement(difference))
	b := multiplyElements(p.loadSum(), loadElement(sum))
	t := loadCarried(p.t)
	c := multiplyElements(t, loadElement(scaledT))
	e := stack.spillElement(carryLimbs(subtractElements(b, a)))
	h := stack.spillElement(carryLimbs(addElements(b, a)))
	d := loadElement(zProduct)
	d = addElements(d, d)
	f := stack.spillElement(carryLimbs(subtractElements(d, c)))
	g := stack.spillElement(carryLimbs(addElements(d, c)))
	storeProducts(e, f, g, h)
}

func generatePointFunctions() {
	generateAddTablePoint()
	generateAddPoints()
	generateDoublePoint()
}

func generateAddTablePoint() {
	beginFunction("addTablePoint", "out, p *Point, q *tablePoint")
	p, q := loadPoint("p"), loadPointer("q")
	addPrepared(allocateFrame(4), p, q, q.Offset(elementBytes), q.Offset(2*elementBytes), p.z)
	endFunction()
}

func generateAddPoints() {
	beginFunction("addPoints", "out, p, q *Point, twiceD *Element")
	stack, p, q := allocateFrame(8), loadPoint("p"), loadPoint("q")
	scaledT := stack.spillElement(carryLimbs(multiplyElements(loadCarried(q.t), loadElement(loadPointer("twiceD")))))
	zProduct := stack.spillElement(multiplyElements(loadCarried(p.z), loadCarried(q.z)))
	addPrepared(stack, p, stack.spillElement(q.loadSum()), stack.spillElement(q.loadDifference()), scaledT, zProduct)
	endFunction()
}

func generateDoublePoint() {
	beginFunction("doublePoint", "out, p *Point")
	stack, p := allocateFrame(6), loadPoint("p")
	sumSquared := stack.spillElement(squareElement(p.loadSum()))
	a, b := squareElement(loadCarried(p.x)), squareElement(loadCarried(p.y))
	zSquared := squareElement(loadCarried(p.z))
	c := stack.spillElement(addElements(zSquared, zSquared))
	sum, difference := addElements(a, b), subtractElements(a, b)
	h := stack.spillElement(carryLimbs(sum))
	e := stack.spillElement(carryLimbs(subtractElements(sum, loadElement(sumSquared))))
	g := stack.spillElement(carryLimbs(difference))
	f := stack.spillElement(carryLimbs(addElements(difference, loadElement(c))))
	storeProducts(e, f, g, h)
	endFunction()
}
