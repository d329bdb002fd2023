package registry

import (
	"unique"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

func (t *EpochTable) codeRows(c *codec.Coder) {
	codec.Uint(c, &t.count)
	codec.Slice(c, &t.committees, func(committee *committeeRecord, c *codec.Coder) {
		c.String(&committee.name)
		if c.IsDecoding() {
			setMapEntry(&t.byName, committee.name, committeeIndex(len(t.byName)))
		}
		codeIntegers(c, &committee.rowIDs)
		committee.compacted.Code(c)
	})
	// Growing a large table by appends would leave several times its size in garbage.
	rowCount := len(t.rows)
	codec.Uint(c, &rowCount)
	if c.IsDecoding() {
		t.rows = make([]epochRow, 0, min(rowCount, int(t.count)))
	}
	rows := rowCoder{previous: epochRow{closure: unique.Make(closure{})}, definitions: make([]packedDefinition, len(t.committees))}
	codec.Slice(c, &t.rows, rows.codeRow)
}

// rowCoder omits a closure that equals the previous row's, and a definition that equals
// that of the committee's previous row. Decoded rows share such values, and equal stripes.
type rowCoder struct {
	previous    epochRow
	definitions []packedDefinition // by committee
}

func (r *rowCoder) codeRow(row *epochRow, c *codec.Coder) {
	if c.IsDecoding() {
		*row = r.previous
	}
	codec.Uint(c, &row.id)
	codec.Uint(c, &row.committee)
	codec.Uint(c, &row.number)
	codec.Uint(c, &row.version)
	row.stripes.Code(c)

	hasOwnDefinition := row.definition != r.definitions[row.committee]
	c.Bool(&hasOwnDefinition)
	if hasOwnDefinition {
		c.String((*string)(&row.definition))
		r.definitions[row.committee] = row.definition
	}
	row.definition = r.definitions[row.committee]

	hasOwnClosure := row.closure != r.previous.closure
	c.Bool(&hasOwnClosure)
	if hasOwnClosure {
		own := row.closure.Value()
		own.logged.Code(c)
		own.stored.Code(c)
		own.restoredGroups.Code(c)
		row.closure = unique.Make(own)
	}
	r.previous = *row
}

func (e *compactedEpochs) Code(c *codec.Coder) {
	codec.Slice(c, &e.blocks, func(block *compactedBlock, c *codec.Coder) {
		codec.Uint(c, &block.lowest)
		codec.Uint(c, &block.highest)
		codec.Uint(c, &block.rangeCount)
		codeOwnedBytes(c, &block.encoded)
	})
	for _, packed := range [...]*packedRange{&e.lastEncoded, &e.open} {
		codec.Uint(c, &packed.first)
		codec.Uint(c, &packed.count)
		c.String((*string)(&packed.definition))
	}
}

func (r *closedRounds) Code(c *codec.Coder) {
	for _, prefix := range [...]*roundPrefix{&r.sealed, &r.pruned} {
		c.Bool(&prefix.hasRounds)
		if c.IsDecoding() {
			prefix.last = 0
		}
		if prefix.hasRounds {
			codec.Uint(c, &prefix.last)
		}
	}
}

func (g *groupSet) Code(c *codec.Coder) { c.String((*string)(g)) }
