package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func flipByte(fileSystem *memoryFS, name string, offset int) {
	data := fileSystem.getFile(name)
	data[offset] ^= 0x10
	fileSystem.setFile(name, data)
}

func TestZeroedSector(t *testing.T) {
	for name, scenario := range map[string]struct {
		batchIndex int
		isClosed   bool
		// isInterrupted means that the crash precedes the manifest of the last checkpoint.
		isInterrupted  bool
		expectedOrigin Origin
	}{
		"in an interrupted checkpoint":    {2, false, true, OriginFormatted},
		"in the last batch after a crash": {2, false, false, OriginSalvaged},
		"in the last batch after Close":   {2, true, false, OriginSalvaged},
		"before a later batch":            {1, false, false, OriginSalvaged},
		"in the first batch":              {0, false, false, OriginSalvaged},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, thresholds := formatMemoryFS(t, 1), smallLimits
			thresholds.segmentSize = 8 * sectorSize
			store := openStore(t, "store", fileSystem, &thresholds)
			// Three batches of two records, each of which fills one sector.
			var previousManifest []byte
			for round := range uint64(6) {
				if end := store.Put(Key{Round: round}, round, make([]byte, sectorSize-headerSize)); round%2 == 1 {
					previousManifest = fileSystem.getFile(manifestName)
					require.NoError(t, store.writeThrough(end))
				}
			}
			crashed := fileSystem.simulateCrash(1)
			if scenario.isInterrupted {
				crashed.setFile(manifestName, previousManifest)
			}
			if store.closeStore(); !scenario.isClosed {
				fileSystem = crashed
			}
			segmentName, lost := fileSystem.findNames(".log")[0], 2*scenario.batchIndex
			data := fileSystem.getFile(segmentName)
			clear(data[lost*sectorSize:][:sectorSize])
			fileSystem.setFile(segmentName, data)

			store = openMemoryStore(t, fileSystem)
			defer store.closeStore()
			require.Equal(t, "origin", store.GetOrigin(), scenario.expectedOrigin)
			for round := range 6 {
				_, found, err := store.GetFingerprint(Key{Round: uint64(round)})
				require.NoError(t, err)
				require.Equal(t, "found", found, round != lost || scenario.isInterrupted)
			}
		})
	}
}

// buildClosedStore returns a store with several segments and runs, and the summary of each Put.
func buildClosedStore(t testing.TB, batchCount int) (*memoryFS, *workload, []Summary) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 40)
	store := openMemoryStore(t, fileSystem)
	require.NoError(t, load.writeBatches(store, batchCount, 10))
	require.NoError(t, store.rotateAndFlush())
	require.NoError(t, load.writeBatches(store, 2, 2))
	summaries, err := store.scanRange(0, store.GetEnd(), 100)
	require.NoError(t, err)
	require.Equal(t, "summary count", len(summaries), len(load.puts))
	store.closeStore()
	return fileSystem, load, summaries
}

// detectCorruption reads everything. Each result must be right or ErrCorrupt.
func detectCorruption(t *testing.T, store *testStore, load *workload) bool {
	_, firstErr := store.copyRecords(50)
	for key, fingerprint := range load.getLatest(len(load.puts)) {
		value, err := store.Get(key)
		if err == nil && !bytes.Equal(value, load.puts[fingerprint-1].value) || err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Get(%v) = %x, %v; expected the latest value or ErrCorrupt", key, value, err)
		}
		firstErr = errors.Join(firstErr, err)
	}
	return errors.Is(firstErr, ErrCorrupt)
}

func TestFlippedByteLosesAtMostOneRecord(t *testing.T) {
	t.Parallel()
	original, load, summaries := buildClosedStore(t, 20)
	atOpenCount, atRunTimeCount := 0, 0
	for _, name := range original.listDataNames() {
		damaged, isSegment := parseSegmentName(name)
		for offset := 0; offset < len(original.getFile(name)); offset += 1 + load.random.IntN(30*caseStride) {
			fileSystem := original.simulateCrash(1)
			flipByte(fileSystem, name, offset)
			store := openMemoryStore(t, fileSystem)
			if store.GetOrigin() == OriginSalvaged {
				atOpenCount++
			} else {
				isDetected := detectCorruption(t, store, load)
				// A background merge may also find the damage.
				isDetected = errors.Is(store.Close(), ErrCorrupt) || isDetected
				if !isDetected {
					continue // Unread padding, filter or superseded index entry.
				}
				atRunTimeCount++
				store = openMemoryStore(t, fileSystem)
				require.Equal(t, "origin after ErrCorrupt", store.GetOrigin(), OriginSalvaged)
			}
			expected := slices.DeleteFunc(slices.Clone(summaries), func(s Summary) bool {
				position, size := damaged.base+Position(offset), headerSize+len(load.puts[s.Fingerprint-1].value)
				return isSegment && s.Position <= position && position < s.Position+Position(size)
			})
			verifySurvivors(t, store, load, expected)
			store.closeStore()
		}
	}
	require.Equal(t, "damage was found both by Open and at run time", atOpenCount > 0 && atRunTimeCount > 0, true)
}

func TestScrubberReportsDamageThatNobodyReads(t *testing.T) {
	t.Parallel()
	original, _, _ := buildClosedStore(t, 20)
	thresholds := smallLimits
	thresholds.scrubInterval = time.Millisecond
	for _, suffix := range []string{".log", runSuffix} {
		fileSystem, failures := original.simulateCrash(1), make(chan error, 1)
		flipByte(fileSystem, fileSystem.findNames(suffix)[0], 5)
		store, err := Open("store", Options{JournalDirectory: memoryJournalDirectory, FS: fileSystem, limits: &thresholds, OnFailure: func(err error) { failures <- err }})
		if err != nil {
			t.Fatal(err)
		}
		select {
		case err = <-failures:
		case <-time.After(30 * time.Second):
		}
		if store.Close(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("damage to a %s file was reported as %v, expected ErrCorrupt", suffix, err)
		}
	}
}

func TestOpenDetectsAnyDamageInASmallStore(t *testing.T) {
	t.Parallel()
	original, load, _ := buildClosedStore(t, 20)
	thresholds := smallLimits
	thresholds.maxVerifiedSize = defaultLimits.maxVerifiedSize
	for _, name := range original.listDataNames() {
		for offset := 0; offset < len(original.getFile(name)); offset += 61 * caseStride {
			fileSystem := original.simulateCrash(1)
			flipByte(fileSystem, name, offset)
			store := openStore(t, "store", fileSystem, &thresholds)
			// A segment's final padding is never read, but every byte of a run has a checksum.
			if store.GetOrigin() != OriginSalvaged && (strings.HasSuffix(name, runSuffix) || detectCorruption(t, store, load)) {
				t.Fatalf("Open did not detect the flipped byte at offset %d of %s", offset, name)
			}
			store.closeStore()
		}
	}
}

func verifySurvivors(t *testing.T, store *testStore, load *workload, expected []Summary) {
	t.Helper()
	actual, err := store.scanRange(0, store.GetEnd(), 9)
	require.NoError(t, err)
	if !slices.Equal(actual, expected) {
		t.Fatalf("scan returns %v, expected %v", actual, expected)
	}
	latest := map[Key]uint64{}
	for _, summary := range expected {
		latest[summary.Key] = summary.Fingerprint
	}
	for key, fingerprint := range latest {
		value, err := store.Get(key)
		require.NoError(t, err)
		require.Equal(t, "value", string(value), string(load.puts[fingerprint-1].value))
	}
}

func TestMissingOrTruncatedFileIsSalvaged(t *testing.T) {
	original, load, summaries := buildClosedStore(t, 20)
	for _, name := range original.listDataNames() {
		for _, isRemoved := range []bool{true, false} {
			fileSystem := original.simulateCrash(1)
			lost, isSegment := parseSegmentName(name)
			lost.end += Position(len(bytes.TrimRight(fileSystem.getFile(name), "\x00")))
			if fileSystem.setFile(name, nil); isRemoved {
				require.NoError(t, fileSystem.Remove(name))
			}
			store := openMemoryStore(t, fileSystem)
			require.Equal(t, "origin without "+name, store.GetOrigin(), OriginSalvaged)
			verifySurvivors(t, store, load, slices.DeleteFunc(slices.Clone(summaries), func(s Summary) bool {
				return isSegment && lost.base <= s.Position && s.Position < lost.end
			}))
			require.Equal(t, "the end is above every earlier position", store.GetEnd() > summaries[len(summaries)-1].Position, true)
			store.closeStore()
		}
	}
}

func TestCrashDuringSalvage(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 20)
	flipByte(fileSystem, manifestName, len(manifestMagic))
	for _, image := range collectCrashImages(fileSystem, load, func() {
		store := openMemoryStore(t, fileSystem)
		require.NoError(t, load.writeBatches(store, 3, 5))
		store.closeStore()
	}) {
		verifyImageWithFindings(t, image, OriginSalvaged, JournalMismatched)
	}
	store := openMemoryStore(t, fileSystem)
	require.NoError(t, store.ReleaseJournal())
	store.ClearOrigin()
	store.closeStore()
	verifyCrashImage(t, crashImage{"nothing", fileSystem.simulateCrash(0), load.copyHistory()}, OriginFormatted)
}

func TestOldManifestDoesNotDeleteNewerSegments(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 40)
	oldManifest := fileSystem.getFile(manifestName)
	store := openMemoryStore(t, fileSystem)
	require.NoError(t, load.writeBatches(store, 20, 10))
	store.closeStore()
	fileSystem.setFile(manifestName, oldManifest)
	verifyImageWithFindings(t, crashImage{"nothing", fileSystem, load.copyHistory()}, OriginSalvaged, JournalMismatched)
}

func TestOldManifestDoesNotTruncateTheActiveSegment(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 40)
	oldManifest := fileSystem.getFile(manifestName)
	load.runStore(t, fileSystem, 2)
	fileSystem.setFile(manifestName, oldManifest)
	requireLastingFindings(t, fileSystem, load.copyHistory(), JournalMismatched)
}

func TestNewerFormatVersionIsAnError(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	newer := sealBlock(littleEndian.AppendUint64([]byte(manifestMagic), formatVersion+1), 0, 0, 0)
	fileSystem.setFile(manifestName, newer)
	fileSystem.setFile(corruptionMarkerName, nil)
	failedCount := failOperations(fileSystem, 0, 1)
	_, err := Open("store", Options{JournalDirectory: memoryJournalDirectory, FS: fileSystem})
	if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "format version is 6") {
		t.Fatalf("error = %v, expected one that names version 6", err)
	}
	require.Equal(t, "attempted file changes", *failedCount, 0)
}

// Files are copied one at a time in a random order, with writes, merges and pruning in between.
func TestCopyOfRunningStoreOpens(t *testing.T) {
	t.Parallel()
	source, load := t.TempDir(), newWorkload(1, 200)
	require.NoError(t, Format(source))
	store := openStore(t, source, nil, &smallLimits)
	defer store.closeStore()
	for copyIndex := range uint64(8) {
		require.NoError(t, load.writeBatches(store, 2, 20))
		load.pruneThrough(store, Key{Round: 20 * copyIndex})
		require.NoError(t, store.writeThrough(store.GetEnd()))
		target, durableCount := t.TempDir(), load.durableCount
		names, err := OSFS{}.ListDirectory(source)
		require.NoError(t, err)
		for _, index := range load.random.Perm(len(names)) {
			if data, err := os.ReadFile(filepath.Join(source, names[index])); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(target, names[index]), data, 0o600)))
			}
			require.NoError(t, load.writeBatches(store, int(copyIndex%2), 10))
		}
		copied := openStore(t, target, nil, &smallLimits)
		_, err = copied.copyRecords(100)
		if errors.Is(errors.Join(err, copied.Close()), ErrCorrupt) {
			copied = openStore(t, target, nil, &smallLimits)
			require.Equal(t, "origin after ErrCorrupt", copied.GetOrigin(), OriginSalvaged)
		} else {
			copied = openStore(t, target, nil, &smallLimits)
		}
		if expected := load.copyHistory(); copied.GetOrigin() == OriginFormatted {
			expected.durableCount = durableCount
			expected.verifyPrefix(copied)
		} else {
			_, err := copied.copyRecords(100)
			require.NoError(t, err)
		}
		copied.closeStore()
	}
}

func TestScrubberVisitsEveryFileOfAGrowingStore(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 40)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	initial := store.manifest.Load()
	fileSystem.mutex.Lock()
	for _, sealed := range initial.getSealedSegments() {
		fileSystem.names[sealed.getName()].disk[5] ^= 1
	}
	fileSystem.mutex.Unlock()
	state, failures := scrubber{store: store.Store}, map[string]bool{}
	for range 2 * len(initial.getNames()) {
		if err := state.scrubNextFile(); errors.Is(err, ErrCorrupt) {
			failures[err.Error()] = true
		}
		load.writeSingleCommits(store, 1)
		require.NoError(t, store.rotateAndFlush())
	}
	require.Equal(t, "damaged segments found", len(failures), len(initial.getSealedSegments()))
}
