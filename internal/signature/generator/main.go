// Command generator writes the assembly of the package that -pkg names, ifma or mulx. It is a module of its own so
// that the product does not depend on avo. Run it through `go generate ./internal/signature/...`.
package main

import (
	"flag"
	"log"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	laneCount   = 8
	vectorBytes = 64
)

func main() {
	flag.Parse()
	build.Package("github.com/wilhaven/qcmesh/internal/signature/generator/layout")
	switch name := flag.Lookup("pkg").Value.String(); name {
	case "ifma":
		generateFieldFunctions()
		generatePointFunctions()
		generateSelectEntries()
		generateLoadEntries()
		generateCompressBlocks()
	case "mulx":
		generateSerialAddition()
		generateSerialDoubling()
	default:
		log.Fatalf("-pkg is %q, expected ifma or mulx", name)
	}
	build.Generate()
}

// beginFunction starts a function that retains none of its pointer arguments.
func beginFunction(name, parameters string) {
	build.TEXT(name, 0, "func("+parameters+")")
	build.Pragma("noescape")
}

func endFunction() {
	build.VZEROUPPER()
	build.RET()
}

func loadParameter(name string) reg.Register {
	return build.Load(build.Param(name), build.GP64())
}

func loadPointer(name string) operand.Mem {
	return operand.Mem{Base: loadParameter(name)}
}

func broadcastRegister(source reg.Register) reg.VecVirtual {
	vector := build.ZMM()
	build.VPBROADCASTQ(source, vector)
	return vector
}

func allocateZero() reg.VecVirtual {
	vector := build.ZMM()
	build.VXORPS(vector, vector, vector) // avo treats the operands of VPXORQ as live inputs
	return vector
}

// emit appends an instruction whose destination is a new register, and returns that register.
func emit(instruction func(...operand.Op), sources ...operand.Op) reg.VecVirtual {
	destination := build.ZMM()
	instruction(append(sources, destination)...)
	return destination
}

// loadTransposed loads 32 bytes per lane. Vector i of the result holds 64-bit word i of every lane.
func loadTransposed(lanes [laneCount]operand.Mem, offset int) (words [4]reg.VecVirtual) {
	var pairs [4]reg.VecVirtual
	for i, lane := range []int{0, 1, 4, 5} {
		pairs[i] = emit(build.VBROADCASTI64X4, lanes[lane].Offset(offset))
		build.VINSERTI64X4(operand.U8(1), lanes[lane+2].Offset(offset), pairs[i], pairs[i])
	}
	for i, interleave := range []func(...operand.Op){build.VPUNPCKLQDQ, build.VPUNPCKHQDQ} {
		lowLanes, highLanes := emit(interleave, pairs[1], pairs[0]), emit(interleave, pairs[3], pairs[2])
		words[i] = emit(build.VSHUFI64X2, operand.U8(0b10_00_10_00), highLanes, lowLanes)
		words[i+2] = emit(build.VSHUFI64X2, operand.U8(0b11_01_11_01), highLanes, lowLanes)
	}
	return words
}
