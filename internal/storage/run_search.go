package storage

import "sort"

const (
	// guessEntry applies to a space that has at least one in maxGuessedSpacing of its rounds, as each of many groups has of consecutive ones.
	maxGuessedSpacing = 256
	// It reads up to guessedLeafCount leaves, which cover the deviation of a random share of consecutive rounds.
	guessedLeafCount = 4
)

// findCoveringRow returns the index of the row that may have key. It reads nothing.
func (r *run) findCoveringRow(key Key) (index int, found bool) {
	index = r.spaces.findRow(key.Space)
	return index, index < len(r.spaces) && r.spaces[index].space == key.Space && r.spaces[index].coversRound(key.Round)
}

// findFloor returns the index of the last of count ascending keys that is at most key, or else 0.
func findFloor(count int, key Key, getKey func(int) Key) int {
	return sort.Search(count-1, func(i int) bool { return key.IsLess(getKey(i + 1)) })
}

func (r *run) findSection(key Key) int {
	return findFloor(len(r.sections), key, func(i int) Key { return r.sections[i].getFirstKey() })
}

// findEntry usually reads one block for an absent key, and three for a present one.
func (r *run) findEntry(key Key, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	layout, hash := r.getLayout(r.findSection(key)), hashKey(key, r.salt)
	data, err := r.readBlock(mode, buffer[:filterBlockSize], layout.filterOffset+selectFilter(hash, layout.filterCount)*filterBlockSize)
	if err != nil || !(*filter)(data).mayContain(hash) {
		return entry{}, false, err
	}
	result, _, err = r.findFloorEntry(key, mode, buffer)
	return result, err == nil && result.getKey() == key, err
}

// findFloorEntry returns the last entry whose key is at most key, or else the first, and the number of entries before it.
func (r *run) findFloorEntry(key Key, mode readMode, buffer *blockBuffer) (result entry, rank int, err error) {
	sectionIndex := r.findSection(key)
	layout := r.getLayout(sectionIndex)
	data, err := r.readBlock(mode, buffer[:layout.filterOffset-layout.fenceOffset], layout.fenceOffset)
	if err != nil {
		return entry{}, 0, err
	}
	leafIndex := findFloor(layout.leafCount, key, func(i int) Key { return decodeKey(data[i*keySize:]) })
	offset, size := layout.locateLeaves(leafIndex, 1)
	if err := r.readBytes(mode, buffer[:size], offset); err != nil {
		return entry{}, 0, err
	}
	found, err := r.verifyLeaf(&layout, leafIndex, buffer[:])
	if err != nil {
		return entry{}, 0, err
	}
	result, index := found.findFloorEntry(key)
	return result, sectionIndex*sectionEntryCount + leafIndex*leafEntryCount + index, nil
}

// guessRank returns the rank that evenly spaced rounds would give key, and a range around it within its section.
// The row with rowIndex must cover key. The range is empty if the rounds are too scattered.
func (r *run) guessRank(key Key, rowIndex, sectionIndex int) (rank int, ranks rankRange) {
	row := &r.spaces[rowIndex]
	lowRank, endRank := r.spaces.getRanks(rowIndex)
	lowRound, highRound := row.lowest, row.highest
	if row.outliers.covers(key.Round) {
		rank = max(lowRank, sectionIndex*sectionEntryCount)
		return rank, rankRange{rank, min(lowRank+int(row.outliers.count), (sectionIndex+1)*sectionEntryCount)}
	}
	if row.outliers.count > 0 {
		lowRank, lowRound = lowRank+int(row.outliers.count), row.outliers.through+1
	}
	if first := &r.sections[sectionIndex]; first.firstSpace == key.Space && first.firstRound > lowRound {
		lowRank, lowRound = sectionIndex*sectionEntryCount, first.firstRound
	}
	if next := sectionIndex + 1; next < len(r.sections) && r.sections[next].firstSpace == key.Space {
		endRank, highRound = next*sectionEntryCount, r.sections[next].firstRound
	}
	if r.isLegacy || (highRound-lowRound)/maxGuessedSpacing >= uint64(endRank-lowRank) {
		return 0, rankRange{}
	}
	return lowRank + int((key.Round-lowRound)*uint64(endRank-lowRank)/(highRound-lowRound+1)), rankRange{lowRank, endRank}
}

// guessEntry looks for key with one read around the result of guessRank. A key that it does not find may still be present.
func (r *run) guessEntry(key Key, rowIndex int, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	sectionIndex := r.findSection(key)
	rank, ranks := r.guessRank(key, rowIndex, sectionIndex)
	if ranks.first >= ranks.end {
		return entry{}, false, nil
	}
	firstLeaf := max(ranks.first, rank-(guessedLeafCount-1)*leafEntryCount/2) / leafEntryCount
	layout, leafCount := r.getLayout(sectionIndex), min(guessedLeafCount, divideRoundingUp(ranks.end, leafEntryCount)-firstLeaf)
	offset, size := layout.locateLeaves(firstLeaf%sectionLeafCount, leafCount)
	if err := r.readBytes(mode, buffer[:size], offset); err != nil {
		return entry{}, false, err
	}
	index := findFloor(leafCount, key, func(i int) Key { return (&leaf{data: buffer[i*layout.leafSize:], format: layout.format}).getKey(0) })
	guessed, err := r.verifyLeaf(&layout, firstLeaf%sectionLeafCount+index, buffer[index*layout.leafSize:])
	if err != nil {
		return entry{}, false, err
	}
	result, _ = guessed.findFloorEntry(key)
	return result, result.getKey() == key, nil
}
