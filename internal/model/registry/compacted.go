package registry

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// maxBlockRanges bounds what the lookup of one compacted epoch decodes.
const maxBlockRanges = 128

// compactedEpochs lists a committee's compacted epochs, in the order of their
// compaction, as ranges of consecutive numbers with one definition. The definitions
// tell a repeated registration from a conflicting one, and let a refusal describe
// each signer.
type compactedEpochs struct {
	blocks []compactedBlock
	// lastEncoded is the last range in blocks, and open is the one that can still grow.
	lastEncoded, open packedRange
}

// compactedBlock encodes each range as varints, relative to the one before it: the
// signed gap between the two, the count, and the delta of the definition.
type compactedBlock struct {
	lowest, highest uint64 // epoch numbers
	rangeCount      int
	encoded         []byte
}

// numberRange is count consecutive epoch numbers.
type numberRange struct{ first, count uint64 }

func (r numberRange) contains(number uint64) bool { return number-r.first < r.count }

func (r numberRange) getLast() uint64 { return r.first + r.count - 1 }

type packedRange struct {
	numberRange
	definition packedDefinition
}

// add inserts a number that no range has.
func (e *compactedEpochs) add(number uint64, packed packedDefinition) {
	if e.open.definition == packed && number > 0 && number-1 == e.open.getLast() {
		e.open.count++
		return
	}
	if e.open.count > 0 {
		e.encodeOpenRange()
	}
	e.open = packedRange{numberRange{first: number, count: 1}, packed}
}

func (e *compactedEpochs) encodeOpenRange() {
	if len(e.blocks) == 0 || e.blocks[len(e.blocks)-1].rangeCount == maxBlockRanges {
		e.blocks, e.lastEncoded = append(e.blocks, compactedBlock{lowest: e.open.first}), packedRange{}
	}
	block := &e.blocks[len(e.blocks)-1]
	block.lowest, block.highest = min(block.lowest, e.open.first), max(block.highest, e.open.getLast())
	block.encoded = binary.AppendVarint(block.encoded, int64(e.open.first-e.lastEncoded.getLast()))
	block.encoded = binary.AppendUvarint(block.encoded, e.open.count)
	added, base := e.open.definition.unpack(), e.lastEncoded.definition.unpack()
	block.encoded, e.lastEncoded = added.appendDelta(block.encoded, &base), e.open
	block.rangeCount++
	if block.rangeCount == maxBlockRanges {
		block.encoded = bytes.Clone(block.encoded) // frees the spare capacity
	}
}

// getRanges reuses the definition that it yields.
func (b *compactedBlock) getRanges() iter.Seq2[numberRange, *definition] {
	return func(yield func(numberRange, *definition) bool) {
		var numbers numberRange
		var d definition
		for reader := varintReader(b.encoded); len(reader) > 0; {
			numbers = numberRange{first: numbers.getLast() + uint64(reader.readSigned()), count: reader.readUnsigned()}
			d.applyDelta(&reader)
			if !yield(numbers, &d) {
				return
			}
		}
	}
}

func (e *compactedEpochs) find(number uint64) (packedDefinition, bool) {
	if e.open.contains(number) {
		return e.open.definition, true
	}
	for index := range e.blocks {
		if block := &e.blocks[index]; block.lowest <= number && number <= block.highest {
			for numbers, d := range block.getRanges() {
				if numbers.contains(number) {
					return d.pack(), true
				}
			}
		}
	}
	return "", false
}

// visitRanges passes a definition that is valid only during the call.
func (e *compactedEpochs) visitRanges(visit func(numberRange, *definition)) {
	for index := range e.blocks {
		for numbers, d := range e.blocks[index].getRanges() {
			visit(numbers, d)
		}
	}
	if e.open.count > 0 {
		visit(e.open.numberRange, new(e.open.definition.unpack()))
	}
}
