package storage

import "sort"

// cachedBlock is the last block of one kind that a search has read.
type cachedBlock struct {
	run     *run
	offset  int
	payload []byte
	memory  []byte
}

func (b *cachedBlock) loadBlock(source *run, mode readMode, offset, size int) (payload []byte, err error) {
	if b.run != source || b.offset != offset {
		b.run, b.memory = nil, resizeBuffer(b.memory, size)
		if b.payload, err = source.readBlock(mode, b.memory, offset); err != nil {
			return nil, err
		}
		b.run, b.offset = source, offset
	}
	return b.payload, nil
}

// blockBuffer is the memory of searches in runs. A search for a nearby key reuses its blocks.
type blockBuffer struct {
	filter, fence, leaf cachedBlock
	groupFilter         [filterBlockSize]byte
}

// runPrefix describes the first entries of a run.
type runPrefix struct {
	entryCount int
	sum        uint64 // Of their deltas; 0 in a legacy run.
	last       entry
}

// findFloor returns the index of the last of count ascending keys that is at most key, or else -1.
func findFloor(count int, key Key, getKey func(int) Key) int {
	return sort.Search(count, func(i int) bool { return key.IsLess(getKey(i)) }) - 1
}

// findSection returns the last section that starts at or before key, or else -1.
func (r *run) findSection(key Key, mode readMode) (int, error) {
	keys, err := r.getSectionKeys(mode)
	return findFloor(len(keys), key, func(i int) Key { return keys[i] }), err
}

// findEntry usually reads one block for an absent key, and three for a present one.
func (r *run) findEntry(key Key, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	section, err := r.findSection(key, mode)
	if section < 0 {
		return entry{}, false, err
	}
	layout, hash := r.getLayout(section), hashKey(key, r.salt)
	data, err := buffer.filter.loadBlock(r, mode, layout.filterOffset+selectFilter(hash, layout.filterCount)*filterBlockSize, filterBlockSize)
	if err != nil || !(*filter)(data).mayContain(hash) {
		return entry{}, false, err
	}
	return r.searchLeaves(key, mode, buffer)
}

// searchLeaves is findEntry without the filter.
func (r *run) searchLeaves(key Key, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	prefix, err := r.findPrefix(key, mode, buffer)
	return prefix.last, prefix.entryCount > 0 && prefix.last.getKey() == key, err
}

// findPrefix returns the entries whose keys are at most key.
func (r *run) findPrefix(key Key, mode readMode, buffer *blockBuffer) (runPrefix, error) {
	section, err := r.findSection(key, mode)
	if section < 0 {
		return runPrefix{}, err
	}
	layout, size := r.getLayout(section), r.getEntrySize()
	data, err := buffer.fence.loadBlock(r, mode, layout.fenceOffset, layout.filterOffset-layout.fenceOffset)
	if err != nil {
		return runPrefix{}, err
	}
	leaf := max(0, findFloor(layout.leafCount, key, func(i int) Key { return decodeKey(data[i*keySize:]) }))
	leafOffset, leafSize := layout.locateLeaves(leaf, 1)
	if data, err = buffer.leaf.loadBlock(r, mode, leafOffset, leafSize); err != nil {
		return runPrefix{}, err
	}
	index := max(0, findFloor(len(data)/size, key, func(i int) Key { return decodeKey(data[i*size:]) }))
	prefix := runPrefix{entryCount: section*sectionEntryCount + leaf*leafEntryCount + index + 1}
	prefix.last, prefix.sum = r.decodeEntry(data[index*size:])
	return prefix, nil
}

// readEntry returns the entry that has rank entries before it.
func (r *run) readEntry(buffer *blockBuffer, rank int) (entry, error) {
	layout := r.getLayout(rank / sectionEntryCount)
	offset, size := layout.locateLeaves(rank%sectionEntryCount/leafEntryCount, 1)
	data, err := buffer.leaf.loadBlock(r, readBlocking, offset, size)
	if err != nil {
		return entry{}, err
	}
	result, _ := r.decodeEntry(data[rank%leafEntryCount*r.getEntrySize():])
	return result, nil
}
