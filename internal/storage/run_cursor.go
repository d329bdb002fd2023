package storage

import "slices"

// cursorLeafCount is the number of leaf blocks that a merge reads from a run at once.
const cursorLeafCount = 32

// runCursor iterates over the entries of a run.
type runCursor struct {
	run       *run
	age       int // 0 for the newest input.
	current   runEntry
	sum       uint64 // Of the deltas up to and including that of current.
	readCount int
	leaf      []byte // Verified entries after current.
	blocks    []byte // Unverified leaf blocks after leaf.
	buffer    []byte
}

// advance moves current to the next entry, and reports whether there is one.
func (c *runCursor) advance() (bool, error) {
	if c.readCount == c.run.entryCount {
		return false, nil
	}
	if len(c.leaf) == 0 {
		if err := c.loadLeaf(); err != nil {
			return false, err
		}
	}
	next, sum := c.run.decodeEntry(c.leaf)
	c.current, c.sum = runEntry{next, sum - c.sum}, sum
	c.leaf = c.leaf[c.run.getEntrySize():]
	c.readCount++
	return true, nil
}

func (c *runCursor) loadLeaf() (err error) {
	layout := c.run.getLayout(c.readCount / sectionEntryCount)
	offset, size := layout.locateLeaves(c.readCount%sectionEntryCount/leafEntryCount, cursorLeafCount)
	if len(c.blocks) == 0 {
		c.buffer = resizeBuffer(c.buffer, size)
		if err := c.run.readBytes(readBlocking, c.buffer, offset); err != nil {
			return err
		}
		c.blocks = c.buffer
	}
	size = min(size, layout.leafSize)
	c.leaf, err = c.run.getPayload(c.blocks[:size], offset)
	c.blocks = c.blocks[size:]
	return err
}

func (c *runCursor) isBefore(other *runCursor) bool {
	key, otherKey := c.current.getKey(), other.current.getKey()
	return key.IsLess(otherKey) || key == otherKey && c.age < other.age
}

// advanceFirst advances cursors[0] and restores the order of cursors. With rising rounds, one run
// supplies many consecutive entries, so this usually takes one comparison.
func advanceFirst(cursors []*runCursor) ([]*runCursor, error) {
	if hasEntry, err := cursors[0].advance(); !hasEntry {
		return cursors[1:], err
	}
	for i := 1; i < len(cursors) && cursors[i].isBefore(cursors[i-1]); i++ {
		cursors[i-1], cursors[i] = cursors[i], cursors[i-1]
	}
	return cursors, nil
}

// mergeRuns calls emit with the newest entry of each key and the sum of the key's deltas, in key order.
// inputs are oldest first.
func mergeRuns(inputs []*run, emit func(*runEntry) error) (err error) {
	var cursors []*runCursor
	for i, input := range inputs {
		cursors, err = advanceFirst(slices.Insert(cursors, 0, &runCursor{run: input, age: len(inputs) - 1 - i}))
		if err != nil {
			return err
		}
	}
	var merged runEntry
	for len(cursors) > 0 {
		merged = runEntry{entry: cursors[0].current.entry}
		for len(cursors) > 0 && cursors[0].current.getKey() == merged.getKey() {
			merged.delta += cursors[0].current.delta
			if cursors, err = advanceFirst(cursors); err != nil {
				return err
			}
		}
		if err := emit(&merged); err != nil {
			return err
		}
	}
	return nil
}
