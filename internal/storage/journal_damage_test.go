package storage

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// journalWrite is one sync of a journal.
type journalWrite struct {
	before, after []byte
	// durableSequence is that of the last frame that was synced before.
	durableSequence uint64
}

// recordJournalWrites returns the syncs of a small journal, whose frames have several sizes, wrap around and extend it.
func recordJournalWrites(t testing.TB) (writes []journalWrite) {
	thresholds := smallLimits
	thresholds.initialJournalSize, thresholds.maxJournalSize = firstFrameOffset+8*sectorSize, firstFrameOffset+12*sectorSize
	thresholds.journalStepSize, thresholds.minJournalWrapInterval = 2*sectorSize, time.Hour
	fileSystem, load := formatMemoryFSWith(t, 1, &thresholds), newWorkload(1, 30)
	node := fileSystem.names[fileSystem.listJournalNames()[0]]
	fileSystem.setHook(func(operation, name string) error {
		if operation == "sync" && strings.HasSuffix(name, journalSuffix) && !bytes.Equal(node.disk, node.cache) {
			writes = append(writes, journalWrite{before: bytes.Clone(node.disk), after: bytes.Clone(node.cache)})
		}
		return nil
	})
	store := openStore(t, "store", fileSystem, &thresholds)
	for _, length := range []int{10, 750, sectorSize, 750, 3 * sectorSize, 10, 10, sectorSize, 10, 10, 10} {
		load.putValue(store, Key{Round: uint64(len(load.puts))}, length)
		require.NoError(t, load.commitPuts(store))
		require.NoError(t, store.writer.runTask(store.writer.waitForCheckpoint))
	}
	store.closeStore()
	for index, write := range writes {
		decoded, err := decodeJournal(write.before)
		require.NoError(t, err)
		writes[index].durableSequence = decoded.newest.sequence
	}
	require.Equal(t, "the journal was extended", len(node.disk) > len(writes[0].before), true)
	return writes
}

// listChangedOffsets returns the offsets of the changed parts of partSize bytes.
func (w journalWrite) listChangedOffsets(partSize int) (offsets []int) {
	for offset := 0; offset < len(w.after); offset += partSize {
		if offset >= len(w.before) || !bytes.Equal(w.before[offset:][:partSize], w.after[offset:][:partSize]) {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// tear returns the file with only some of the changed parts. The others have zeros in an extension.
func (w journalWrite) tear(partSize int, isWritten func(index int) bool) []byte {
	content := setLength(bytes.Clone(w.before), len(w.after))
	for index, offset := range w.listChangedOffsets(partSize) {
		if isWritten(index) {
			copy(content[offset:], w.after[offset:][:partSize])
		}
	}
	return content
}

// requireOutcome checks that content has the last durable frame or a later one, or else that it is distrusted, which isHarmless forbids.
func (w journalWrite) requireOutcome(t *testing.T, content []byte, isHarmless bool) {
	t.Helper()
	decoded, err := decodeJournal(content)
	if err != nil || decoded.mayLackFrames {
		require.Equal(t, "a harmless fault makes the journal distrusted", isHarmless, false)
	} else if decoded.newest.sequence < w.durableSequence {
		t.Fatalf("a trusted journal ends with frame %d, expected at least %d", decoded.newest.sequence, w.durableSequence)
	}
}

func invertBytes(data []byte) {
	for index := range data {
		data[index] ^= 0xFF
	}
}

// Both ends of the range take every multiple of a quarter sector. FuzzJournalDamage has the other offsets.
func TestNoDamagedRangeHidesAFrame(t *testing.T) {
	t.Parallel()
	const step = sectorSize / 4
	var content []byte
	for index, write := range recordJournalWrites(t) {
		if index%caseStride != 0 {
			continue
		}
		for start := 0; start < len(write.before); start += step {
			for _, damage := range []func([]byte){invertBytes, func(data []byte) { clear(data) }} {
				content = append(content[:0], write.before...)
				for end := start + step; end <= len(content); end += step {
					damage(content[end-step : end])
					write.requireOutcome(t, content, (end-1)/sectorSize == start/sectorSize)
				}
			}
		}
	}
}

func TestNoTwoFlippedBitsHideAFrame(t *testing.T) {
	t.Parallel()
	for _, write := range recordJournalWrites(t) {
		for first := 20; first < len(write.before); first += sectorSize {
			for second := first + sectorSize; second < len(write.before); second += sectorSize {
				content := bytes.Clone(write.before)
				content[first], content[second] = content[first]^1, content[second]^1
				write.requireOutcome(t, content, false)
			}
		}
	}
}

func TestEveryTruncationOfAJournalIsNoticed(t *testing.T) {
	t.Parallel()
	for _, write := range recordJournalWrites(t) {
		intact, err := decodeJournal(write.before)
		require.NoError(t, err)
		for end := int64(0); end < intact.size; end += unitSize {
			for _, size := range []int64{end, end + 1, end + unitSize - 1} {
				decoded, err := decodeJournal(write.before[:size])
				require.Equal(t, "the truncation is noticed", err != nil || decoded.mayLackFrames, true)
			}
		}
	}
}

// Any subset of a sync's sectors reaches the disk, and random subsets of its units. One further sector may be bad.
func TestNoTornWriteMakesAJournalDistrusted(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 3))
	for _, write := range recordJournalWrites(t) {
		for subset := range 1 << len(write.listChangedOffsets(sectorSize)) {
			for _, content := range [][]byte{
				write.tear(sectorSize, func(index int) bool { return subset>>index&1 != 0 }),
				write.tear(unitSize, func(int) bool { return random.IntN(2) == 0 }),
			} {
				write.requireOutcome(t, content, true)
				invertBytes(content[random.IntN(len(content)/sectorSize)*sectorSize:][:sectorSize])
				write.requireOutcome(t, content, true)
			}
		}
	}
}

// The crash keeps the frame in the extension, but at most one copy of the size record. Open makes that frame durable.
func TestTruncationAfterATornSizeRecordIsNoticed(t *testing.T) {
	for _, lostSize := range []int{sectorSize, 2 * sectorSize} {
		fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
		store := openMemoryStore(t, fileSystem)
		original := fileSystem.getFile(fileSystem.listJournalNames()[0])
		load.putValue(store, Key{}, len(original))
		require.NoError(t, load.commitPuts(store))
		crashed := fileSystem.simulateCrash(1)
		store.closeStore()
		node := crashed.names[crashed.listJournalNames()[0]]
		copy(node.disk[sizeRecordOffset:][:lostSize], original[sizeRecordOffset:])
		copy(node.cache, node.disk)
		verifyCrashImage(t, crashImage{"the sync of the size record", crashed, load.copyHistory()}, OriginFormatted)
		for offset := sizeRecordOffset; offset < firstFrameOffset; offset += sectorSize {
			content := bytes.Clone(node.disk[:len(original)])
			clear(content[offset:][:sectorSize])
			decoded, err := decodeJournal(content)
			require.NoError(t, err)
			_, sectors := decoded.decodeUnits(content)
			require.Equal(t, "recorded size", sectors[(offset^sectorSize)/sectorSize].highestLabel, uint64(len(node.disk)))
			require.Equal(t, "the truncation is noticed", decoded.mayLackFrames, true)
		}
	}
}
