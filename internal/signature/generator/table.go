package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	encodingBytes = 32
	entryBytes    = 3 * encodingBytes
)

// Truth tables of the three operands of VPTERNLOGQ. In Go's operand order they are C, B, A; A is also the destination.
const (
	operandA operand.U8 = 0xf0
	operandB operand.U8 = 0xcc
	operandC operand.U8 = 0xaa
)

func loadEntryAddresses(selection operand.Mem) (entries [laneCount]operand.Mem) {
	for lane := range entries {
		entries[lane].Base = build.GP64()
		build.MOVQ(selection.Offset(8*lane), entries[lane].Base)
	}
	return entries
}

func generateSelectEntries() {
	beginFunction("selectEntries", "out *Selection, tables *Tables, scalars *Scalars, digit *Digit")
	digit := build.Dereference(build.Param("digit"))
	loadField := func(name string) reg.Register { return build.Load(digit.Field(name), build.GP64()) }
	position, stride, remaining := loadField("FirstBit"), loadField("BitStride"), loadField("BitCount")
	positions, strides, bitCounts := broadcastRegister(position), broadcastRegister(stride), broadcastRegister(remaining)
	scalars, bits := loadPointer("scalars"), allocateZero()

	build.Comment("Shift each bit of the digit in from the top.")
	build.Label("loop")
	wordOffset := build.GP64() // 64 bits per word and 64 bytes per vector
	build.MOVQ(position, wordOffset)
	build.ANDQ(operand.I8(-64), wordOffset)
	word := emit(build.VMOVDQU64, scalars.Idx(wordOffset, 1))
	build.VPSHRDQ(operand.U8(1), emit(build.VPRORVQ, positions, word), bits, bits)
	build.VPADDQ(strides, positions, positions)
	build.ADDQ(stride, position)
	build.DECQ(remaining)
	build.JNZ(operand.LabelRef("loop"))

	build.Comment("The top bit is set for a positive digit. The other bits are the index, complemented if negative.")
	positive := emit(build.VPSRAQ, operand.U8(63), bits)
	build.VPTERNLOGQ(^(operandA ^ operandB), positive, positive, bits)
	build.VPANDQ_BCST(declareConstant("indexMask", 1<<63-1), bits, bits)
	shifts := emit(build.VPSUBQ, bitCounts, emit(build.VPBROADCASTQ, declareConstant("wordBits", 64)))
	index := emit(build.VPADDQ, broadcastRegister(loadField("FirstEntry")), emit(build.VPSRLVQ, shifts, bits))
	offset := emit(build.VPMULUDQ_BCST, declareConstant("entryBytes", entryBytes), index)
	out := loadPointer("out")
	build.VMOVDQU64(emit(build.VPADDQ, loadPointer("tables"), offset), out)
	build.VMOVDQU64(positive, out.Offset(vectorBytes))
	for _, entry := range loadEntryAddresses(out) {
		build.PREFETCHT0(entry)
		build.PREFETCHT0(entry.Offset(entryBytes - 1))
	}
	endFunction()
}

func generateLoadEntries() {
	beginFunction("loadEntries", "out *tablePoint, selection *Selection")
	out, selection := loadPointer("out"), loadPointer("selection")
	entries, positive := loadEntryAddresses(selection), build.K()
	build.VPMOVQ2M(emit(build.VMOVDQU64, selection.Offset(vectorBytes)), positive)

	build.Comment("Negation swaps y+x with y-x, and negates 2dxy.")
	sum, difference := loadTransposed(entries, 0), loadTransposed(entries, encodingBytes)
	for i := range sum {
		sum[i], difference[i] = emit(build.VPBLENDMQ, sum[i], difference[i], positive),
			emit(build.VPBLENDMQ, difference[i], sum[i], positive)
	}
	storeElement(out, splitWords(sum))
	storeElement(out.Offset(elementBytes), splitWords(difference))
	product := splitWords(loadTransposed(entries, 2*encodingBytes))
	for i, negated := range combineLimbs(build.VPSUBQ, loadModulus("twiceModulus", 1), product) {
		product[i] = emit(build.VPBLENDMQ, product[i], negated, positive)
	}
	storeElement(out.Offset(2*elementBytes), product)
	endFunction()
}
