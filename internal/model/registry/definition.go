package registry

import (
	"bytes"
	"encoding/binary"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// committeeIndex is an index into epochTable.committees.
type committeeIndex uint32

// definition is the part of a Committee that consecutive epochs usually share.
type definition struct {
	committee                           committeeIndex
	threshold, stripeCount, memberCount int
	memberNodes                         [certificate.MaxMembers]lineage.Node
}

func (d *definition) getMembers() []lineage.Node { return d.memberNodes[:d.memberCount] }

// definitionPool packs definitions as varints: the four scalar fields, and then
// each member's node as a signed difference from the previous member's.
type definitionPool []byte

// definitionOffset locates a definition in a definitionPool.
type definitionOffset uint32

func (d *definition) appendTo(buffer []byte) []byte {
	for _, field := range [...]int{int(d.committee), d.threshold, d.stripeCount, d.memberCount} {
		buffer = binary.AppendVarint(buffer, int64(field))
	}
	var previous lineage.Node
	for _, node := range d.getMembers() {
		buffer, previous = binary.AppendVarint(buffer, int64(node)-int64(previous)), node
	}
	return buffer
}

// add returns the offset of d, which is candidate if an equal definition is there.
func (p *definitionPool) add(d *definition, candidate definitionOffset) (offset definitionOffset, isNew bool) {
	end := len(*p)
	extended := d.appendTo(*p)
	if bytes.HasPrefix((*p)[candidate:], extended[end:]) {
		*p = extended[:end]
		return candidate, false
	}
	*p = extended
	return definitionOffset(end), true
}

func (p definitionPool) get(offset definitionOffset) (d definition) {
	rest := p[offset:]
	readField := func() int {
		value, length := binary.Varint(rest)
		rest = rest[length:]
		return int(value)
	}
	d.committee, d.threshold, d.stripeCount, d.memberCount = committeeIndex(readField()), readField(), readField(), readField()
	node := 0
	for index := range d.memberCount {
		node += readField()
		d.memberNodes[index] = lineage.Node(node)
	}
	return d
}

// getCommittee is get(offset).committee without decoding the members.
func (p definitionPool) getCommittee(offset definitionOffset) committeeIndex {
	value, _ := binary.Varint(p[offset:])
	return committeeIndex(value)
}
