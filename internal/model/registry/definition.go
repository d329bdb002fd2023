package registry

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// definition is the part of a Committee that consecutive epochs usually share.
type definition struct {
	threshold, stripeCount, memberCount uint32
	memberNodes                         [certificate.MaxMembers]lineage.Node
}

func newDefinition(committee *Committee, memberNodes []lineage.Node) definition {
	d := definition{threshold: uint32(committee.Threshold), stripeCount: uint32(committee.getStripeCount())}
	d.memberCount = uint32(copy(d.memberNodes[:], memberNodes))
	return d
}

func (d *definition) getMembers() []lineage.Node { return d.memberNodes[:d.memberCount] }

// appendDelta encodes how d differs from base, as varints. Replacing a member takes
// about 5 bytes, wherever the new one goes.
//
//	bitmap of base's members that are dropped, times 2, plus 1 if the next two fields follow
//	threshold | stripe count
//	bitmap of d's members that are inserted | their nodes
func (d *definition) appendDelta(buffer []byte, base *definition) []byte {
	dropped, inserted := uint64(1)<<base.memberCount-1, uint64(0)
	next := 0
	for index, node := range d.getMembers() {
		if offset := slices.Index(base.getMembers()[next:], node); offset >= 0 {
			dropped &^= 1 << (next + offset)
			next += offset + 1
		} else {
			inserted |= 1 << index
		}
	}
	if d.threshold == base.threshold && d.stripeCount == base.stripeCount {
		buffer = binary.AppendUvarint(buffer, dropped<<1)
	} else {
		for _, field := range [...]uint64{dropped<<1 | 1, uint64(d.threshold), uint64(d.stripeCount)} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	buffer = binary.AppendUvarint(buffer, inserted)
	for index, node := range d.getMembers() {
		if inserted&(1<<index) != 0 {
			buffer = binary.AppendUvarint(buffer, uint64(node))
		}
	}
	return buffer
}

// applyDelta consumes one result of appendDelta, whose base is d.
func (d *definition) applyDelta(reader *varintReader) {
	header := reader.readUnsigned()
	if header&1 != 0 {
		d.threshold, d.stripeCount = uint32(reader.readUnsigned()), uint32(reader.readUnsigned())
	}
	base, kept := d.memberNodes, (uint64(1)<<d.memberCount-1)&^(header>>1)
	d.memberCount = 0
	for inserted := reader.readUnsigned(); inserted != 0 || kept != 0; inserted >>= 1 {
		if inserted&1 != 0 {
			d.memberNodes[d.memberCount] = lineage.Node(reader.readUnsigned())
		} else {
			d.memberNodes[d.memberCount] = base[bits.TrailingZeros64(kept)]
			kept &= kept - 1
		}
		d.memberCount++
	}
}

// packedDefinition is a delta from the zero definition. Rows with equal ones share the bytes.
type packedDefinition string

func (d *definition) pack() packedDefinition {
	return packedDefinition(d.appendDelta(make([]byte, 0, 128), new(definition)))
}

// unpack returns the zero definition for "".
func (p packedDefinition) unpack() (d definition) {
	if reader := varintReader(p); len(reader) > 0 {
		d.applyDelta(&reader)
	}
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
