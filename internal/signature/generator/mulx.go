package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// overflowWeight is 2^256 mod p.
const overflowWeight = operand.U8(38)

// integer is a 256-bit field element in general-purpose registers, least significant word first.
type integer [4]reg.GPVirtual

// carryChain is the instructions for the first word and for the other words of an addition or a subtraction.
type carryChain struct {
	first, next func(source, destination operand.Op)
}

var (
	addition    = carryChain{build.ADDQ, build.ADCQ}
	subtraction = carryChain{build.SUBQ, build.SBBQ}
)

func listWords(address operand.Mem) [4]operand.Op {
	return [4]operand.Op{address, address.Offset(8), address.Offset(16), address.Offset(24)}
}

func storeInteger(address operand.Mem, a integer) operand.Mem {
	for i, word := range listWords(address) {
		build.MOVQ(a[i], word)
	}
	return address
}

func spillInteger(a integer) operand.Mem { return storeInteger(build.AllocLocal(encodingBytes), a) }

// scaleCarry returns overflowWeight times the carry flag.
func scaleCarry() reg.GPVirtual {
	weight := build.GP64()
	build.SBBQ(weight, weight)
	build.ANDQ(overflowWeight, weight)
	return weight
}

// applyOverflow adds or subtracts a word below 2^32 modulo p. If a wraps around, its low word is then within 2^32 of
// the boundary that it crossed, so the second correction cannot carry.
func (chain carryChain) applyOverflow(a integer, word reg.GPVirtual) integer {
	chain.first(word, a[0])
	for _, high := range a[1:] {
		chain.next(operand.U8(0), high)
	}
	chain.first(scaleCarry(), a[0])
	return a
}

// combineIntegers returns a + b or a - b modulo p.
func (chain carryChain) combineIntegers(a, b operand.Mem) (result integer) {
	instruction := chain.first
	for i := range result {
		result[i] = build.GP64()
		build.MOVQ(listWords(a)[i], result[i])
		instruction(listWords(b)[i], result[i])
		instruction = chain.next
	}
	return chain.applyOverflow(result, scaleCarry())
}

// accumulateRow adds multiplier * factors to sum, and returns the fifth word of the result.
func accumulateRow(sum integer, multiplier operand.Op, factors [4]operand.Op) reg.GPVirtual {
	top := build.GP64()
	words := append(sum[:], top)
	build.MOVQ(multiplier, reg.RDX)
	build.XORQ(top, top) // also clears both carry flags
	for i, factor := range factors {
		low, high := build.GP64(), build.GP64()
		build.MULXQ(factor, low, high)
		build.ADCXQ(low, words[i])
		build.ADOXQ(high, words[i+1])
	}
	build.ADCQ(operand.U8(0), top)
	return top
}

func multiplyIntegers(a, b operand.Mem) integer {
	product := []reg.GPVirtual{build.GP64(), build.GP64()}
	build.MOVQ(a, reg.RDX)
	build.MULXQ(b, product[0], product[1])
	instruction := addition.first
	for i := 1; i < 4; i++ {
		low, high := build.GP64(), build.GP64()
		build.MULXQ(listWords(b)[i], low, high)
		instruction(low, product[i])
		product, instruction = append(product, high), addition.next
	}
	build.ADCQ(operand.U8(0), product[4])
	for i := 1; i < 4; i++ {
		product = append(product, accumulateRow(integer(product[i:]), listWords(a)[i], listWords(b)))
	}
	result := integer(product)
	top := accumulateRow(result, operand.U32(overflowWeight), [4]operand.Op{product[4], product[5], product[6], product[7]})
	build.IMUL3Q(overflowWeight, top, top)
	return addition.applyOverflow(result, top)
}

func spillSum(a, b operand.Mem) operand.Mem { return spillInteger(addition.combineIntegers(a, b)) }

func spillDifference(a, b operand.Mem) operand.Mem {
	return spillInteger(subtraction.combineIntegers(a, b))
}

func spillProduct(a, b operand.Mem) operand.Mem { return spillInteger(multiplyIntegers(a, b)) }

func storeSerialProducts(out point, e, f, g, h operand.Mem) {
	for _, product := range out.listProducts(e, f, g, h) {
		storeInteger(product.destination, multiplyIntegers(product.left, product.right))
	}
}

func generateSerialAddition() {
	beginFunction("addAffine", "p *Point, sum, difference, product *[32]byte, negateProduct uint64")
	p := locateCoordinates(loadPointer("p"), encodingBytes)
	difference, sum, d := spillDifference(p.y, p.x), spillSum(p.y, p.x), spillSum(p.z, p.z)
	c := spillProduct(p.t, loadPointer("product"))
	a := spillProduct(difference, loadPointer("difference"))
	b := spillProduct(sum, loadPointer("sum"))

	build.Comment("Negating c swaps f with g.")
	f := build.AllocLocal(2 * encodingBytes)
	g, offset := f.Offset(encodingBytes), loadParameter("negateProduct")
	build.IMUL3Q(operand.U8(encodingBytes), offset, offset)
	storeInteger(f.Idx(offset, 1), subtraction.combineIntegers(d, c))
	build.XORQ(operand.U8(encodingBytes), offset)
	storeInteger(f.Idx(offset, 1), addition.combineIntegers(d, c))
	storeSerialProducts(p, spillDifference(b, a), f, g, spillSum(b, a))
	build.RET()
}

func generateSerialDoubling() {
	beginFunction("doublePoint", "p *Point")
	p := locateCoordinates(loadPointer("p"), encodingBytes)
	sum := spillSum(p.x, p.y)
	a, b := spillProduct(p.x, p.x), spillProduct(p.y, p.y)
	zSquared, sumSquared := spillProduct(p.z, p.z), spillProduct(sum, sum)
	h, g, c := spillSum(a, b), spillDifference(a, b), spillSum(zSquared, zSquared)
	storeSerialProducts(p, spillDifference(h, sumSquared), spillSum(c, g), g, h)
	build.RET()
}
