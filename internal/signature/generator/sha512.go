package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	roundCount = 80
	blockBytes = 128
	blockWords = 16
)

// declareRoundConstants derives the constants of FIPS 180-4: the first 64 fractional bits of the cube roots of the
// first 80 primes.
func declareRoundConstants() operand.Mem {
	table := build.GLOBL("roundConstants", attr.RODATA|attr.NOPTR)
	for candidate, round := int64(2), 0; round < roundCount; candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(candidate), 3*64), new(big.Int)
		var fraction uint64
		for bit := scaled.BitLen() / 3; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(3), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
			fraction = fraction<<1 | uint64(root.Bit(bit))
		}
		build.DATA(8*round, operand.U64(fraction))
		round++
	}
	return table
}

// addSigma adds to sum the XOR of two rotations of x and lastOperation (a rotation or a shift) of x.
func addSigma(sum, x reg.VecVirtual, first, second, last operand.U8, lastOperation func(...operand.Op)) {
	sigma := emit(build.VPRORQ, first, x)
	build.VPTERNLOGQ(operandA^operandB^operandC, emit(build.VPRORQ, second, x), emit(lastOperation, last, x), sigma)
	build.VPADDQ(sigma, sum, sum)
}

// addLogic adds to sum the bitwise function of a, b and c with the given truth table.
func addLogic(sum reg.VecVirtual, truthTable operand.U8, a, b, c reg.VecVirtual) {
	result := emit(build.VMOVDQU64, a)
	build.VPTERNLOGQ(truthTable, c, b, result)
	build.VPADDQ(result, sum, sum)
}

// loadBlocks loads the big-endian words of one block per lane.
func loadBlocks(blocks operand.Mem) (words []reg.VecVirtual) {
	pattern := build.GLOBL("byteSwap", attr.RODATA|attr.NOPTR)
	build.DATA(0, operand.U64(0x0001020304050607))
	build.DATA(8, operand.U64(0x08090a0b0c0d0e0f))
	byteSwap := emit(build.VBROADCASTI32X4, pattern)
	var lanes [laneCount]operand.Mem
	for lane := range lanes {
		lanes[lane] = blocks.Offset(lane * blockBytes)
	}
	for offset := 0; offset < blockBytes; offset += 32 {
		for _, word := range loadTransposed(lanes, offset) {
			words = append(words, emit(build.VPSHUFB, byteSwap, word))
		}
	}
	return words
}

func generateCompressBlocks() {
	beginFunction("compressBlocks", "state *hashState, blocks *[8][128]byte, laneMask uint64")
	schedule, state := loadBlocks(loadPointer("blocks")), loadPointer("state")
	var working [8]reg.VecVirtual
	for i := range working {
		working[i] = emit(build.VMOVDQU64, state.Offset(i*vectorBytes))
	}
	roundConstants, remaining := operand.Mem{Base: build.GP64()}, build.GP64()
	build.LEAQ(declareRoundConstants(), roundConstants.Base)
	build.MOVQ(operand.U32(roundCount/blockWords), remaining)

	build.Label("loop")
	for round, word := range schedule {
		a, b, c, d, e, f, g, h := working[0], working[1], working[2], working[3], working[4], working[5], working[6], working[7]
		build.VPADDQ(emit(build.VPADDQ_BCST, roundConstants.Offset(8*round), word), h, h)
		addLogic(h, operandA&operandB|^operandA&operandC, e, f, g)
		addSigma(h, e, 14, 18, 41, build.VPRORQ)
		build.VPADDQ(h, d, d)
		addLogic(h, operandA&operandB|operandA&operandC|operandB&operandC, a, b, c)
		addSigma(h, a, 28, 34, 39, build.VPRORQ)
		working = [8]reg.VecVirtual{h, a, b, c, d, e, f, g}
	}
	build.DECQ(remaining)
	build.JZ(operand.LabelRef("done"))
	for i, word := range schedule {
		addSigma(word, schedule[(i+1)%blockWords], 1, 8, 7, build.VPSRLQ)
		build.VPADDQ(schedule[(i+9)%blockWords], word, word)
		addSigma(word, schedule[(i+14)%blockWords], 19, 61, 6, build.VPSRLQ)
	}
	build.ADDQ(operand.U32(8*blockWords), roundConstants.Base)
	build.JMP(operand.LabelRef("loop"))

	build.Label("done")
	active := build.K()
	build.KMOVQ(loadParameter("laneMask"), active)
	for i, word := range working {
		previous := emit(build.VMOVDQU64, state.Offset(i*vectorBytes))
		build.VPADDQ(word, previous, active, previous)
		build.VMOVDQU64(previous, state.Offset(i*vectorBytes))
	}
	endFunction()
}
