package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func zeroSector(fileSystem *memoryFS, name string, index int) {
	data := fileSystem.getFile(name)
	clear(data[index*sectorSize : min((index+1)*sectorSize, len(data))])
	fileSystem.setFile(name, data)
}

func TestSalvageReadsOnlyWhatIsDamaged(t *testing.T) {
	t.Parallel()
	store := newDatedStore(t, partitionLimits)
	store.putDays(20, 10, 1000)
	current := store.manifest.Load()
	damaged := current.segments[len(current.segments)/3]
	store.closeStore()
	zeroSector(store.fileSystem, damaged.getName(), 2)
	store.open()
	_, err := store.scanRange(damaged.base, damaged.end, 1000)
	require.Equal(t, "the scan finds the damage", errors.Is(err, ErrCorrupt), true)
	store.closeStore()

	_, size := store.fileSystem.measureReads(store.open)
	if limit := partitionLimits.maxJournalSize + 4*int64(current.segmentSize); size > limit {
		t.Errorf("the salvage read %d bytes of a log of %d, expected at most %d", size, current.getLogSize(), limit)
	}
	lost := store.GetDamage().Lost
	require.Equal(t, "a sector's records are lost", len(lost) >= sectorSize/732 && len(lost) <= sectorSize/732+2, true)
	for _, summary := range lost {
		_, found, err := store.GetFingerprint(summary.Key)
		require.NoError(t, err)
		isStored, err := store.HasStored(summary.Key, summary.Fingerprint)
		require.NoError(t, err)
		require.Equal(t, "a lost record is found", found || isStored, false)
		store.putKey(summary.Key, 700)
	}
	store.ClearOrigin()
	require.NoError(t, store.commitAndWait())

	name := current.runs[2].getName()
	store.closeStore()
	flipByte(store.fileSystem, name, 5)
	store.fileSystem.setFile(getMarkerName(name), nil)
	if _, size = store.fileSystem.measureReads(store.open); size > partitionLimits.maxJournalSize+3*int64(partitionLimits.partitionSize) {
		t.Errorf("the salvage of a run read %d bytes of a log of %d, expected about one partition", size, current.getLogSize())
	}
	require.Equal(t, "lost record count", len(store.GetDamage().Lost), 0)
	store.requireLatestValues()
	require.Equal(t, "markers", len(store.fileSystem.findNames(corruptionMarkerName)), 0)
}

// readFingerprints returns that of each of keys that the store has.
func readFingerprints(t *testing.T, store *testStore, keys []Key) map[Key]uint64 {
	fingerprints := map[Key]uint64{}
	for _, key := range keys {
		fingerprint, found, err := store.GetFingerprint(key)
		require.NoError(t, err)
		value, err := store.GetCopy(key)
		require.NoError(t, err)
		if require.Equal(t, "a key with a fingerprint has a value", value != nil, found); found {
			fingerprints[key] = fingerprint
		}
	}
	return fingerprints
}

// damageFile applies a random kind of damage to a random segment or run, and marks the file if Open might not notice.
func damageFile(fileSystem *memoryFS, random *rand.Rand) {
	names := slices.DeleteFunc(fileSystem.listDataNames(), func(name string) bool { return !isLogOrIndexName(name) || len(fileSystem.getFile(name)) == 0 })
	name := names[random.IntN(len(names))]
	switch offset := random.IntN(len(fileSystem.getFile(name))); random.IntN(4) {
	case 0:
		flipByte(fileSystem, name, offset)
	case 1:
		zeroSector(fileSystem, name, offset/sectorSize)
	case 2:
		fileSystem.setFile(name, fileSystem.getFile(name)[:offset])
	default:
		_ = fileSystem.Remove(name)
		return
	}
	fileSystem.setFile(getMarkerName(name), nil)
}

// Each store is damaged, salvaged, written and merged several times. Without a prune, the index must equal a new one.
func TestLocalSalvageMatchesASalvageOfAllFiles(t *testing.T) {
	t.Parallel()
	for seed := uint64(0); seed < 60; seed += caseStride {
		fileSystem, load := formatMemoryFS(t, seed), newWorkload(seed, 20+seed*seed)
		store := openMemoryStore(t, fileSystem)
		for round := range 4 {
			require.NoError(t, load.writeBatches(store, 15, 20))
			if seed%2 == 1 {
				load.pruneThrough(store, Key{Space: uint32(round % 3), Round: math.MaxUint64})
				store.waitForPrune(load.pruned)
			}
			keys := slices.Collect(maps.Keys(load.getLatest(len(load.puts))))
			before := readFingerprints(t, store, keys)
			store.closeStore()
			for range 1 + load.random.IntN(2) {
				damageFile(fileSystem, load.random)
			}
			whole := fileSystem.simulateCrash(1)
			whole.setFile(corruptionMarkerName, nil)
			reference := openMemoryStore(t, whole)
			store = openMemoryStore(t, fileSystem)
			store.ClearOrigin()
			actual, expected := readFingerprints(t, store, keys), readFingerprints(t, reference, keys)
			name := fmt.Sprintf("seed %d, round %d", seed, round)
			if seed%2 == 0 {
				require.Equal(t, "index at "+name, actual, expected)
			}
			for key, fingerprint := range before {
				isLost := actual[key] != fingerprint
				require.Equal(t, "a full salvage loses the same key at "+name, expected[key] != fingerprint, isLost)
				if damage := store.GetDamage(); damage != nil && isLost && !slices.ContainsFunc(damage.Lost, func(lost Summary) bool { return lost.Key == key && lost.Fingerprint == fingerprint }) {
					t.Fatalf("%s: key %+v is lost, but Lost is %+v", name, key, damage.Lost)
				}
			}
			reference.closeStore()
			store.Prune(load.pruned)
		}
		store.closeStore()
		require.Equal(t, "open files", fileSystem.openCount, 0)
	}
}

// The rebuild of the marked run discovers the damage to its segment.
func TestCrashDuringASalvageThatDiscoversMoreDamage(t *testing.T) {
	t.Parallel()
	fileSystem, load, summaries := buildClosedStore(t, 40)
	loaded, err := decodeManifest(fileSystem.getFile(manifestName))
	require.NoError(t, err)
	flipByte(fileSystem, loaded.runs[0].getName(), 5)
	fileSystem.setFile(getMarkerName(loaded.runs[0].getName()), nil)
	flipByte(fileSystem, loaded.segments[0].getName(), 5)
	images := collectCrashImages(fileSystem, load, func() { openMemoryStore(t, fileSystem).closeStore() })
	for _, image := range append(images, crashImage{fileSystem: fileSystem}) {
		store := openMemoryStore(t, image.fileSystem)
		require.Equal(t, "origin after a crash before "+image.operation, store.GetOrigin(), OriginSalvaged)
		verifySurvivors(t, store, load, summaries[1:])
		store.closeStore()
	}
}

// Every record of the other segment verifies, so only a rebuild of its runs ends the errors.
func TestSegmentOfAnotherHistoryIsIndexedAgain(t *testing.T) {
	original := formatMemoryFS(t, 1)
	histories := [2]*memoryFS{original, original.simulateCrash(1)}
	for index, fileSystem := range histories {
		store := openMemoryStore(t, fileSystem)
		store.Put(Key{Space: uint32(index)}, 1, make([]byte, 100+100*index))
		store.Put(Key{Round: 1}, 2, make([]byte, 200-100*index))
		require.NoError(t, store.rotateAndFlush())
		store.closeStore()
	}
	name := original.findNames(".log")[0]
	original.setFile(name, histories[1].getFile(name))
	store := openMemoryStore(t, original)
	_, err := store.Get(Key{Round: 1})
	require.Equal(t, "the read fails", errors.Is(err, ErrCorrupt), true)
	store.closeStore()

	store = openMemoryStore(t, original)
	defer store.closeStore()
	require.Equal(t, "the damage is identified", store.GetDamage() != nil, false)
	require.Equal(t, "fingerprints", readFingerprints(t, store, []Key{{}, {Space: 1}, {Round: 1}}), map[Key]uint64{{Space: 1}: 1, {Round: 1}: 2})
}

// The index of the first salvage lacks the records of a file that is then put back.
func TestRecordsThatReturnAreIndexed(t *testing.T) {
	for _, keptSize := range []int{0, sectorSize} {
		store := newDatedStore(t, partitionLimits)
		store.putDays(2, 10, 1000)
		store.closeStore()
		fileSystem, names := store.fileSystem, store.fileSystem.findNames(".log")
		content := fileSystem.getFile(names[0])
		fileSystem.setFile(names[0], content[:keptSize])
		fileSystem.setFile(corruptionMarkerName, nil)
		store.open()
		store.closeStore()

		fileSystem.setFile(names[0], content)
		fileSystem.setFile(getMarkerName(fileSystem.findNames(".log")[0]), nil)
		if keptSize == 0 { // The manifest does not list the file, so any salvage reads it.
			require.NoError(t, fileSystem.Rename(getMarkerName(names[0]), getMarkerName(names[len(names)-1])))
		}
		store.open()
		store.requireLatestValues()
	}
}
