package quorummodel

// bitCoder packs fields into one word or, with isDecoding, unpacks them in the same order.
// A key has one word per owner, and sorting the words removes the symmetry between owners.
type bitCoder struct {
	word       uint32
	offset     uint
	isDecoding bool
}

func (c *bitCoder) codeField(field *uint8, width uint) {
	if c.isDecoding {
		*field = uint8(c.word >> c.offset & (1<<width - 1))
	} else {
		c.word |= uint32(*field) << c.offset
	}
	c.offset += width
}

func (c *bitCoder) codeFlag(flag *bool) {
	if c.isDecoding {
		*flag = c.word>>c.offset&1 != 0
	} else if *flag {
		c.word |= 1 << c.offset
	}
	c.offset++
}
