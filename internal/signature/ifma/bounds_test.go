package ifma

import (
	"fmt"
	"maps"
	"math"
	"math/bits"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// This file proves the limb bounds by interval analysis of the committed assembly. Given inputs within the bound of
// their type, no addition, subtraction or multiplication wraps around, no IFMA factor exceeds 52 bits, and every
// output is within the bound of its type. The Go code creates limbs only from constants, copies and these functions,
// so by induction the bounds hold for every sequence of operations.

// limbBounds is the maximum of each 64-bit word of a type.
var limbBounds = map[string]uint64{
	"*Element":     1<<52 - 1,
	"*tablePoint":  1<<52 - 1,
	"*wideElement": 1<<61 - 1,
	"*Point":       1<<61 - 1,
	"*Words":       math.MaxUint64,
	"*Selection":   math.MaxUint64,
}

var (
	headerPattern   = regexp.MustCompile(`^(\w+)\((.*)\)`)
	constantPattern = regexp.MustCompile(`(?m)^DATA (\S+)/8, \$(\w+)`)
	addressPattern  = regexp.MustCompile(`^\d*\((\w+)\)$`)
)

type interval struct{ low, high uint64 }

var anyValue = interval{0, math.MaxUint64}

// analysis is the abstract state of one function. Each interval covers all lanes.
type analysis struct {
	bounds         map[string]uint64
	parameterTypes map[string]string
	pointerTypes   map[string]string   // by general-purpose register; "stack" for the frame
	values         map[string]interval // by vector register, constant or stack address
	loopEntry      map[string]interval
	instruction    string
	violations     []string
}

func (a *analysis) require(condition bool, format string, arguments ...any) {
	if !condition {
		a.violations = append(a.violations, a.instruction+": "+fmt.Sprintf(format, arguments...))
	}
}

// getPointerType returns the type of the base register of a memory operand.
func (a *analysis) getPointerType(operand string) string {
	if match := addressPattern.FindStringSubmatch(operand); match != nil {
		return a.pointerTypes[match[1]]
	}
	return ""
}

func (a *analysis) readOperand(operand string) interval {
	if bound, found := a.bounds[a.getPointerType(operand)]; found {
		return interval{0, bound}
	}
	if value, found := a.values[operand]; found {
		return value
	}
	if immediate, err := strconv.ParseUint(strings.TrimPrefix(operand, "$"), 0, 64); err == nil {
		return interval{immediate, immediate}
	}
	return anyValue
}

func (a *analysis) writeOperand(operand string, value interval) {
	pointerType := a.getPointerType(operand)
	if strings.HasPrefix(operand, "Z") || pointerType == "stack" {
		a.values[operand] = value
		return
	}
	bound, found := a.bounds[pointerType]
	a.require(found && value.high <= bound, "%#x exceeds the bound of %q", value.high, pointerType)
}

func (a *analysis) addIntervals(x, y interval) interval {
	high, carry := bits.Add64(x.high, y.high, 0)
	a.require(carry == 0, "%#x + %#x overflows", x.high, y.high)
	return interval{x.low + y.low, high}
}

// evaluateVector returns the result of a vector instruction. The last of inputs is the destination's old value.
func (a *analysis) evaluateVector(opcode string, inputs []interval) interval {
	x, y := inputs[0], inputs[1]
	// The operand count distinguishes the masked forms, which are not modeled.
	switch fmt.Sprint(opcode, "/", len(inputs)) {
	case "VMOVDQU64/2", "VPBROADCASTQ/2":
		return x
	case "VPADDQ/3":
		return a.addIntervals(x, y)
	case "VPSUBQ/3":
		a.require(y.low >= x.high, "%#x - %#x underflows", y.low, x.high)
		return interval{y.low - x.high, y.high - x.low}
	case "VPMULLQ/3":
		overflow, high := bits.Mul64(x.high, y.high)
		a.require(overflow == 0, "%#x * %#x overflows", x.high, y.high)
		return interval{x.low * y.low, high}
	case "VPMADD52LUQ/3", "VPMADD52HUQ/3":
		a.require(max(x.high, y.high) < 1<<52, "factor %#x exceeds 52 bits", max(x.high, y.high))
		half := interval{0, 1<<52 - 1}
		if overflow, product := bits.Mul64(x.high, y.high); overflow == 0 {
			half.high = min(half.high, product)
		}
		return a.addIntervals(inputs[2], half)
	case "VPSRLQ/3":
		return interval{y.low >> x.high, y.high >> x.low}
	case "VPANDQ/3":
		return interval{0, min(x.high, y.high)}
	case "VPBLENDMQ/4":
		return interval{min(x.low, y.low), max(x.high, y.high)}
	case "VPORQ/3", "VPSLLQ/3", "VPSHRDQ/4", "VBROADCASTI64X4/2", "VINSERTI64X4/4", "VPUNPCKLQDQ/3", "VPUNPCKHQDQ/3",
		"VSHUFI64X2/4":
		return anyValue // these operate on packed words, not on limbs
	}
	a.require(false, "the instruction is not modeled")
	return anyValue
}

func (a *analysis) executeInstruction(opcode string, operands []string) {
	switch opcode {
	case "TEXT", "DATA", "GLOBL", "//", "DECQ", "VPMOVQ2M", "VZEROUPPER", "RET":
	case "MOVQ":
		parameter, _, _ := strings.Cut(operands[0], "+")
		a.pointerTypes[operands[1]] = a.parameterTypes[parameter]
		maps.DeleteFunc(a.values, func(address string, _ interval) bool {
			return strings.HasSuffix(address, "("+operands[1]+")")
		})
	case "LEAQ":
		a.require(strings.HasSuffix(operands[0], "(SP)"), "the address is not on the stack")
		a.pointerTypes[operands[1]] = "stack"
	case "ANDQ":
		a.require(a.pointerTypes[operands[1]] == "stack", "only the alignment of the frame is modeled")
	case "loop:":
		a.loopEntry = maps.Clone(a.values)
	case "JNZ":
		a.require(a.loopEntry != nil, "only backward jumps are modeled")
		for name, entry := range a.loopEntry {
			value := a.values[name]
			a.require(entry.low <= value.low && value.high <= entry.high, "%s grows from %#x to %#x", name, entry, value)
		}
	case "VXORPS":
		a.require(len(operands) == 3 && operands[0] == operands[1], "only zeroing is modeled")
		a.writeOperand(operands[2], interval{})
	default:
		inputs := make([]interval, len(operands))
		for i, operand := range operands {
			inputs[i] = a.readOperand(operand)
		}
		a.writeOperand(operands[len(operands)-1], a.evaluateVector(strings.TrimSuffix(opcode, ".BCST"), inputs))
	}
}

// parseParameters maps each name in a Go parameter list to its type.
func parseParameters(list string) map[string]string {
	types := map[string]string{}
	var untyped []string
	for parameter := range strings.SplitSeq(list, ", ") {
		name, parameterType, hasType := strings.Cut(parameter, " ")
		if untyped = append(untyped, name); hasType {
			for _, name := range untyped {
				types[name] = parameterType
			}
			untyped = nil
		}
	}
	return types
}

func analyzeAssembly(assembly string, bounds map[string]uint64) (functionCount int, violations []string) {
	a := &analysis{bounds: bounds}
	constants := map[string]interval{}
	for _, match := range constantPattern.FindAllStringSubmatch(assembly, -1) {
		constants[match[1]] = a.readOperand(match[2])
	}
	for _, function := range strings.Split(assembly, "\n// func ")[1:] {
		functionCount++
		header := headerPattern.FindStringSubmatch(function)
		if header[1] == "selectEntries" || header[1] == "compressBlocks" { // no field elements
			continue
		}
		a.parameterTypes, a.pointerTypes = parseParameters(header[2]), map[string]string{}
		a.values, a.loopEntry = maps.Clone(constants), nil
		for line := range strings.Lines(function[len(header[0]):]) {
			if fields := strings.Fields(strings.ReplaceAll(line, ",", " ")); len(fields) > 0 {
				a.instruction = fmt.Sprint(header[1], fields)
				a.executeInstruction(fields[0], fields[1:])
			}
		}
	}
	return functionCount, a.violations
}

func readAssembly(t *testing.T) string {
	t.Helper()
	assembly, err := os.ReadFile("kernel_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	return string(assembly)
}

func TestLimbBounds(t *testing.T) {
	assembly := readAssembly(t)
	functionCount, violations := analyzeAssembly(assembly, limbBounds)
	if expected := strings.Count(assembly, "\nTEXT "); functionCount != expected {
		t.Errorf("found %d functions, expected %d", functionCount, expected)
	}
	for _, violation := range violations {
		t.Error(violation)
	}
}

func TestLimbBoundsAnalysisDetectsDefects(t *testing.T) {
	for _, c := range []struct {
		name, original, replacement string
		bounds                      map[string]uint64
		expected                    string
	}{
		{name: "bias of 2^8 p", original: "$0x7ffffffffffff000", replacement: "$0x07ffffffffffff00", expected: "underflows"},
		{name: "52-bit limb mask", original: "$0x0007ffffffffffff", replacement: "$0x000fffffffffffff", expected: "grows"},
		{name: "unknown instruction", original: "VPSUBQ", replacement: "VPSUBD", expected: "not modeled"},
		{name: "53-bit elements", bounds: map[string]uint64{"*Element": 1 << 52}, expected: "exceeds 52 bits"},
		{name: "60-bit points", bounds: map[string]uint64{"*Point": 1<<60 - 1}, expected: "exceeds the bound"},
		{name: "64-bit points", bounds: map[string]uint64{"*Point": 1 << 63}, expected: "overflows"},
	} {
		bounds := maps.Clone(limbBounds)
		maps.Copy(bounds, c.bounds)
		_, violations := analyzeAssembly(strings.ReplaceAll(readAssembly(t), c.original, c.replacement), bounds)
		if !strings.Contains(strings.Join(violations, "\n"), c.expected) {
			t.Errorf("%s: none of %d violations contains %q", c.name, len(violations), c.expected)
		}
	}
}
