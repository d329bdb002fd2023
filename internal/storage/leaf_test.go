package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestLeafKeepsEntriesOfEveryWidth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		var bases, masks packedFields
		for field, width := range widestLeafFormat {
			bases[field], masks[field] = random.Uint64()>>(64-width), 1<<random.IntN(int(width)+1)-1
		}
		drawField := func(field int) uint64 { return bases[field] ^ random.Uint64()&masks[field] }
		entries := make([]runEntry, 1+random.IntN(leafEntryCount))
		for i := range entries {
			key, length := Key{Space: uint32(drawField(spaceField)), Round: drawField(roundField)}, uint32(drawField(lengthField))
			entries[i] = runEntry{newEntry(key, random.Uint64(), Position(drawField(positionField)), length>>1), length&1 != 0}
		}
		format := leafFormat{uint8(random.IntN(3))}.widenFor(entries)
		encoded := leaf{format.appendLeaf(nil, entries), format, len(entries)}
		require.Equal(t, "the format is valid", format.isValid(), true)
		require.Equal(t, "block size", len(encoded.data)+checksumSize, format.getBlockSize(len(entries)))
		for i, expected := range entries {
			if encoded.getEntry(i) != expected || encoded.getKey(i) != expected.getKey() {
				t.Fatalf("entry %d with format %v is %+v, expected %+v", i, format, encoded.getEntry(i), expected)
			}
		}
	}
}

func TestIndexTakesUnder18BytesPerKeyBesideAnEnormousRound(t *testing.T) {
	const keyCount, spaceCount = 100_000, 20
	store := openMemoryStore(t, newMemoryFS(1))
	defer store.closeStore()
	sorter := new(entrySorter)
	for index := range uint64(keyCount) {
		sorter.entries = append(sorter.entries, newEntry(Key{Space: uint32(index % spaceCount), Round: 1<<40 + index/spaceCount}, mixBits(index), Position(1<<42+index*700), uint32(504+index%3*64)))
	}
	sorter.entries[0].round = 1 << 63
	created, err := store.directory.writeRun(runInfo{}, spaceTimes{}, nil, sorter.drainEntries)
	require.NoError(t, err)
	if size := created[0].getFileSize(); size >= 18*keyCount {
		t.Errorf("the run has %d bytes for %d keys, expected under 18 each", size, keyCount)
	}
	require.NoError(t, store.directory.discardRuns(created))
}
