package storage

import "sort"

const (
	// guessEntry applies to a space that has at least one in maxGuessedSpacing of its rounds, as each of many groups has of consecutive ones.
	maxGuessedSpacing = 256
	// It reads up to guessedLeafCount leaves, which cover the deviation of a random share of consecutive rounds.
	guessedLeafCount = 4
)

// coversKey reads nothing.
func (r *run) coversKey(key Key) bool {
	index := r.spaces.findRow(key.Space)
	return index < len(r.spaces) && r.spaces[index].space == key.Space && r.spaces[index].coversRound(key.Round)
}

// findFloor returns the index of the last of count ascending keys that is at most key, or else 0.
func findFloor(count int, key Key, getKey func(int) Key) int {
	return sort.Search(count-1, func(i int) bool { return key.IsLess(getKey(i + 1)) })
}

func (r *run) findSection(key Key) int {
	return findFloor(len(r.sectionKeys), key, func(i int) Key { return r.sectionKeys[i] })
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
	section := r.findSection(key)
	layout := r.getLayout(section)
	data, err := r.readBlock(mode, buffer[:layout.filterOffset-layout.fenceOffset], layout.fenceOffset)
	if err != nil {
		return entry{}, 0, err
	}
	leaf := findFloor(layout.leafCount, key, func(i int) Key { return decodeKey(data[i*keySize:]) })
	offset, size := layout.locateLeaves(leaf, 1)
	data, err = r.readBlock(mode, buffer[:size], offset)
	if err != nil {
		return entry{}, 0, err
	}
	result, index := searchLeaf(data, key)
	return result, section*sectionEntryCount + leaf*leafEntryCount + index, nil
}

// guessEntry looks for key, which the run must cover, with one read around the rank that evenly spaced rounds would give it.
// A key that it does not find may still be present.
func (r *run) guessEntry(key Key, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	rowIndex, section := r.spaces.findRow(key.Space), r.findSection(key)
	lowRank, endRank := r.spaces.getRanks(rowIndex)
	lowRound, highRound := r.spaces[rowIndex].lowest, r.spaces[rowIndex].highest
	if first := r.sectionKeys[section]; first.Space == key.Space {
		lowRank, lowRound = section*sectionEntryCount, first.Round
	}
	if next := section + 1; next < len(r.sectionKeys) && r.sectionKeys[next].Space == key.Space {
		endRank, highRound = next*sectionEntryCount, r.sectionKeys[next].Round
	}
	if r.isLegacy || (highRound-lowRound)/maxGuessedSpacing >= uint64(endRank-lowRank) {
		return entry{}, false, nil
	}
	rank := lowRank + int((key.Round-lowRound)*uint64(endRank-lowRank)/(highRound-lowRound+1))
	firstLeaf := max(lowRank, rank-(guessedLeafCount-1)*leafEntryCount/2) / leafEntryCount
	layout := r.getLayout(section)
	offset, size := layout.locateLeaves(firstLeaf%(sectionEntryCount/leafEntryCount), min(guessedLeafCount, divideRoundingUp(endRank, leafEntryCount)-firstLeaf))
	data := buffer[:size]
	if err := r.readBytes(mode, data, offset); err != nil {
		return entry{}, false, err
	}
	start := leafBlockSize * findFloor(divideRoundingUp(size, leafBlockSize), key, func(i int) Key { return decodeKey(data[i*leafBlockSize:]) })
	if data, err = r.getPayload(data[start:min(start+leafBlockSize, size)], offset+start); err != nil {
		return entry{}, false, err
	}
	result, _ = searchLeaf(data, key)
	return result, result.getKey() == key, nil
}

// searchLeaf returns the last entry of a leaf whose key is at most key, or else the first, and its index.
func searchLeaf(payload []byte, key Key) (result entry, index int) {
	index = findFloor(len(payload)/entrySize, key, func(i int) Key { return decodeKey(payload[i*entrySize:]) })
	return decodeEntry(payload[index*entrySize:]).entry, index
}
