package registry

import (
	"encoding/binary"
	"math/bits"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// definition is the part of a Committee that consecutive epochs usually share.
type definition struct {
	threshold, stripeCount, memberCount uint32
	memberNodes                         [certificate.MaxMembers]lineage.Node
}

const scalarFieldCount = 3

func newDefinition(committee *Committee, memberNodes []lineage.Node) definition {
	d := definition{threshold: uint32(committee.Threshold), stripeCount: uint32(committee.getStripeCount())}
	d.memberCount = uint32(copy(d.memberNodes[:], memberNodes))
	return d
}

func (d *definition) getMembers() []lineage.Node { return d.memberNodes[:d.memberCount] }

// getField numbers the scalar fields first, and then the elements of memberNodes.
func (d *definition) getField(index int) *uint32 {
	if index < scalarFieldCount {
		return [...]*uint32{&d.threshold, &d.stripeCount, &d.memberCount}[index]
	}
	return (*uint32)(&d.memberNodes[index-scalarFieldCount])
}

// appendDelta encodes how d differs from base, as varints: a bitmap of the fields
// that differ, and then the signed difference of each. A new member takes about 5 bytes.
func (d *definition) appendDelta(buffer []byte, base *definition) []byte {
	var changed uint64
	for index := range scalarFieldCount + int(max(d.memberCount, base.memberCount)) {
		if *d.getField(index) != *base.getField(index) {
			changed |= 1 << index
		}
	}
	for buffer = binary.AppendUvarint(buffer, changed); changed != 0; changed &= changed - 1 {
		index := bits.TrailingZeros64(changed)
		buffer = binary.AppendVarint(buffer, int64(*d.getField(index))-int64(*base.getField(index)))
	}
	return buffer
}

// applyDelta consumes one result of appendDelta, whose base is d.
func (d *definition) applyDelta(reader *varintReader) {
	for changed := reader.readUnsigned(); changed != 0; changed &= changed - 1 {
		*d.getField(bits.TrailingZeros64(changed)) += uint32(reader.readSigned())
	}
}

// packedDefinition is a delta from the zero definition. Rows with equal ones share the bytes.
type packedDefinition string

func (d *definition) pack() packedDefinition {
	return packedDefinition(d.appendDelta(make([]byte, 0, 128), new(definition)))
}

func (p packedDefinition) unpack() (d definition) {
	reader := varintReader(p)
	d.applyDelta(&reader)
	return d
}

// varintReader reads bytes that this package wrote, so it reports no errors.
type varintReader []byte

func (r *varintReader) readUnsigned() uint64 {
	value, length := binary.Uvarint(*r)
	*r = (*r)[length:]
	return value
}

func (r *varintReader) readSigned() int64 {
	value, length := binary.Varint(*r)
	*r = (*r)[length:]
	return value
}
