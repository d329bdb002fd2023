package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
	elementBytes = limbCount * vectorBytes
	// biasShift selects the multiple of p, 2^biasShift * p, that keeps the limbs of a difference non-negative.
	biasShift = 12
)

// element is eight field elements in registers, one register per limb.
type element [limbCount]reg.VecVirtual

var constants = map[string]operand.Mem{}

// declareConstant returns the address of a read-only 64-bit constant.
func declareConstant(name string, value uint64) operand.Mem {
	if _, declared := constants[name]; !declared {
		constants[name] = build.ConstData(name, operand.U64(value))
	}
	return constants[name]
}

func loadLimbMask() reg.VecVirtual {
	return emit(build.VPBROADCASTQ, declareConstant("limbMask", limbMask))
}

func declareNineteen() operand.Mem { return declareConstant("nineteen", 19) }

// loadModulus returns p * 2^shift, with each limb of p shifted.
func loadModulus(name string, shift int) element {
	low := emit(build.VPBROADCASTQ, declareConstant(name+"Low", (limbMask-18)<<shift))
	high := emit(build.VPBROADCASTQ, declareConstant(name+"High", limbMask<<shift))
	return element{low, high, high, high, high}
}

func loadElement(address operand.Mem) (result element) {
	for i := range result {
		result[i] = emit(build.VMOVDQU64, address.Offset(i*vectorBytes))
	}
	return result
}

func storeElement(address operand.Mem, a element) {
	for i := range a {
		build.VMOVDQU64(a[i], address.Offset(i*vectorBytes))
	}
}

func combineLimbs(instruction func(...operand.Op), a, b element) (result element) {
	for i := range result {
		result[i] = emit(instruction, b[i], a[i])
	}
	return result
}

func addElements(a, b element) element { return combineLimbs(build.VPADDQ, a, b) }

func subtractElements(a, b element) element {
	return combineLimbs(build.VPSUBQ, addElements(a, loadModulus("bias", biasShift)), b)
}

// carryLimbs reduces arbitrary 64-bit limbs to below 2^52, with five independent carries.
func carryLimbs(a element) (result element) {
	mask := loadLimbMask()
	for i := range result {
		carry := emit(build.VPSRLQ, operand.U8(limbBits), a[(i+limbCount-1)%limbCount])
		result[i] = emit(build.VPANDQ, mask, a[i])
		if i == 0 {
			build.VPMADD52LUQ_BCST(declareNineteen(), carry, result[i])
		} else {
			build.VPADDQ(carry, result[i], result[i])
		}
	}
	return result
}

// partialProduct is x * y * 2^(51*column + shift).
type partialProduct struct {
	x, y          reg.VecVirtual
	column, shift int
}

// sumProducts returns the sum of products modulo p, without carrying.
//
// IFMA splits a product at bit 52, so the high half has twice the weight of the next column. Each column is
// evaluated by Horner's rule: add the halves of the highest weight, double, and continue with the next weight.
func sumProducts(products []partialProduct) (result element) {
	var columns [2 * limbCount]reg.VecVirtual
	getColumn := func(index int) reg.VecVirtual {
		if columns[index] == nil {
			columns[index] = allocateZero()
		}
		return columns[index]
	}
	for shift := 2; shift >= 0; shift-- {
		for _, column := range columns {
			if column != nil {
				build.VPADDQ(column, column, column)
			}
		}
		for _, product := range products {
			switch shift {
			case product.shift + 1:
				build.VPMADD52HUQ(product.x, product.y, getColumn(product.column+1))
			case product.shift:
				build.VPMADD52LUQ(product.x, product.y, getColumn(product.column))
			}
		}
	}
	for i := range result { // 2^255 = 19 mod p
		high := columns[i+limbCount]
		build.VPMULLQ_BCST(declareNineteen(), high, high)
		result[i] = emit(build.VPADDQ, high, columns[i])
	}
	return result
}

func multiplyElements(a, b element) element {
	var products []partialProduct
	for i := range a {
		for j := range b {
			products = append(products, partialProduct{a[i], b[j], i + j, 0})
		}
	}
	return sumProducts(products)
}

func squareElement(a element) element {
	var products []partialProduct
	for i := range a {
		products = append(products, partialProduct{a[i], a[i], 2 * i, 0})
		for j := range i {
			products = append(products, partialProduct{a[i], a[j], i + j, 1})
		}
	}
	return sumProducts(products)
}

// splitWords converts the low 255 bits of four 64-bit words to limbs.
func splitWords(words [4]reg.VecVirtual) (result element) {
	mask := loadLimbMask()
	for i := range result {
		index, shift := i*limbBits/64, operand.U8(i*limbBits%64)
		limb := words[index]
		if shift > 0 {
			limb = emit(build.VPSHRDQ, shift, words[min(index+1, len(words)-1)], limb)
		}
		result[i] = emit(build.VPANDQ, mask, limb)
	}
	return result
}

// reduceFully returns the representative of a below p, with limbs below 2^51.
func reduceFully(a element) element {
	a = carryLimbs(a) // now below 2p, so the quotient by p is bit 255 of a + 19
	quotient := emit(build.VPBROADCASTQ, declareNineteen())
	for _, limb := range a {
		quotient = emit(build.VPSRLQ, operand.U8(limbBits), emit(build.VPADDQ, quotient, limb))
	}
	build.VPMADD52LUQ_BCST(declareNineteen(), quotient, a[0])
	mask := loadLimbMask()
	for i := range a {
		if i+1 < limbCount {
			build.VPADDQ(emit(build.VPSRLQ, operand.U8(limbBits), a[i]), a[i+1], a[i+1])
		}
		build.VPANDQ(mask, a[i], a[i])
	}
	return a
}

func generateFieldFunctions() {
	generateBinaryOperation("addElements", addElements)
	generateBinaryOperation("subtractElements", subtractElements)
	generateBinaryOperation("multiplyElements", multiplyElements)

	beginFunction("carryLimbs", "out *Element, a *wideElement")
	storeElement(loadPointer("out"), carryLimbs(loadElement(loadPointer("a"))))
	endFunction()

	generateSquareElement()
	generatePackElement()
	generateUnpackElement()
}

func generateBinaryOperation(name string, operation func(a, b element) element) {
	beginFunction(name, "out, a, b *Element")
	result := operation(loadElement(loadPointer("a")), loadElement(loadPointer("b")))
	storeElement(loadPointer("out"), carryLimbs(result))
	endFunction()
}

func generateSquareElement() {
	beginFunction("squareElement", "out, a *Element, count int")
	build.Doc("squareElement sets out to a^(2^count). count must be positive.")
	a, count := loadElement(loadPointer("a")), loadParameter("count")
	build.Label("loop")
	for i, limb := range carryLimbs(squareElement(a)) {
		build.VMOVDQU64(limb, a[i])
	}
	build.DECQ(count)
	build.JNZ(operand.LabelRef("loop"))
	storeElement(loadPointer("out"), a)
	endFunction()
}

func generatePackElement() {
	beginFunction("packElement", "out *Words, a *Element")
	out, a := loadPointer("out"), reduceFully(loadElement(loadPointer("a")))
	for i := range 4 {
		shift := operand.U8(i * (64 - limbBits))
		word := emit(build.VPORQ, emit(build.VPSRLQ, shift, a[i]), emit(build.VPSLLQ, limbBits-shift, a[i+1]))
		build.VMOVDQU64(word, out.Offset(i*vectorBytes))
	}
	endFunction()
}

func generateUnpackElement() {
	beginFunction("unpackElement", "out *Element, words *Words")
	source := loadPointer("words")
	var words [4]reg.VecVirtual
	for i := range words {
		words[i] = emit(build.VMOVDQU64, source.Offset(i*vectorBytes))
	}
	storeElement(loadPointer("out"), splitWords(words))
	endFunction()
}
