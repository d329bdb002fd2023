package storage

import "container/heap"

// cursorLeafCount is the number of leaf blocks that a cursor reads from a run at once.
const cursorLeafCount = 64

// runCursor iterates over the entries of a run whose records the log has.
type runCursor struct {
	run     *run
	log     segmentList
	ranks   rankRange // The entries after current.
	age     int       // 0 for the newest input of a merge.
	current runEntry
	leaf    leaf   // That of current.
	blocks  []byte // Unverified leaf blocks after leaf.
	buffer  []byte
}

func newRunCursor(source *run, log segmentList, ranks rankRange) *runCursor {
	return &runCursor{run: source, log: log.narrowToRun(source), ranks: ranks}
}

// narrowToRun returns the part of the list that hasRecord needs for the entries of source.
func (l segmentList) narrowToRun(source *run) segmentList {
	// The segment after the run's range stays, because the last one counts as unbounded.
	return l[l.findIndex(source.start) : l.findIndex(source.end)+1]
}

// advance moves current to the next entry, and reports whether there is one.
func (c *runCursor) advance() (bool, error) {
	for c.ranks.first < c.ranks.end {
		index := c.ranks.first % leafEntryCount
		if index == 0 || c.leaf.data == nil {
			if err := c.loadLeaf(); err != nil {
				return false, err
			}
		}
		c.current = c.leaf.getEntry(index)
		if c.ranks.first++; c.log.hasRecord(c.current.position) {
			return true, nil
		}
	}
	return false, nil
}

func (c *runCursor) loadLeaf() (err error) {
	first := c.ranks.first
	layout, index := c.run.getLayout(first/sectionEntryCount), first%sectionEntryCount/leafEntryCount
	if len(c.blocks) == 0 {
		offset, size := layout.locateLeaves(index, min(cursorLeafCount, divideRoundingUp(c.ranks.end, leafEntryCount)-first/leafEntryCount))
		c.buffer = resizeBuffer(c.buffer, size)
		if err := c.run.readBytes(readBlocking, c.buffer, offset); err != nil {
			return err
		}
		c.blocks = c.buffer
	}
	c.leaf, err = c.run.verifyLeaf(&layout, index, c.blocks)
	c.blocks = c.blocks[min(layout.leafSize, len(c.blocks)):]
	return err
}

// cursorHeap has the cursor with the lowest key first, and among equal keys the newest.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int         { return len(h) }
func (h cursorHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*runCursor)) }

func (h cursorHeap) Less(i, j int) bool {
	key, otherKey := h[i].current.getKey(), h[j].current.getKey()
	return key.IsLess(otherKey) || key == otherKey && h[i].age < h[j].age
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeRuns calls emit, in key order, with the newest entry of each key whose record is in log. inputs are oldest first.
func mergeRuns(inputs []*run, log segmentList, emit func(*runEntry) error) error {
	var cursors cursorHeap
	for i, input := range inputs {
		cursor := newRunCursor(input, log, rankRange{0, input.entryCount})
		cursor.age = len(inputs) - 1 - i
		if hasEntry, err := cursor.advance(); err != nil {
			return err
		} else if hasEntry {
			heap.Push(&cursors, cursor)
		}
	}
	var merged runEntry
	for len(cursors) > 0 {
		merged = cursors[0].current
		for count := 0; len(cursors) > 0 && cursors[0].current.getKey() == merged.getKey(); count++ {
			merged.hasPredecessor = merged.hasPredecessor || count > 0
			switch hasEntry, err := cursors[0].advance(); {
			case err != nil:
				return err
			case !hasEntry:
				heap.Pop(&cursors)
			case len(cursors) > 1:
				heap.Fix(&cursors, 0)
			}
		}
		if err := emit(&merged); err != nil {
			return err
		}
	}
	return nil
}

// writeMergedRun returns the run of the log from start to end, which inputs cover, or none if it has no entry.
// step follows each entry, and its error ends the work.
func (d *storeDirectory) writeMergedRun(inputs []*run, log segmentList, start, end Position, step func() error) ([]*run, error) {
	info, times := runInfo{start: start, end: end, logSize: log.measureRange(start, end)}, spaceTimes{}
	if info.logSize == 0 {
		return nil, nil
	}
	var spans timeline
	for _, input := range inputs {
		spans = append(spans, input.timeline...)
		for _, row := range input.spaces {
			times.add(row.space, row.times)
		}
	}
	return d.writeRun(info, times, spans.mergeSpans(info, log), func(writer *runWriter) error {
		return mergeRuns(inputs, log, func(next *runEntry) error {
			if err := step(); err != nil {
				return err
			}
			return writer.addEntry(next)
		})
	})
}
