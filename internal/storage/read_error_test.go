package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func (m *memoryFS) setReadHook(hook func(name string, start, end int64) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readHook = hook
}

func TestUnreadableSectorLosesOnlyItsRecords(t *testing.T) {
	t.Parallel()
	original, load, summaries := buildClosedStore(t, 20)
	thresholds := smallLimits
	thresholds.maxVerifiedSize = defaultLimits.maxVerifiedSize
	for _, damagedName := range original.listDataNames() {
		damaged, isSegment := parseSegmentName(damagedName)
		for offset := int64(0); offset < int64(len(original.getFile(damagedName))); offset += sectorSize {
			fileSystem := original.simulateCrash(1)
			damagedNode := fileSystem.names[damagedName]
			fileSystem.setReadHook(func(name string, start, end int64) error {
				if fileSystem.names[name] == damagedNode && start < offset+sectorSize && end > offset {
					return syscall.EIO
				}
				return nil
			})
			lostStart := damaged.base + Position(offset)
			expected := slices.DeleteFunc(slices.Clone(summaries), func(s Summary) bool {
				end := s.Position + headerSize + Position(len(load.puts[s.Fingerprint-1].value))
				return isSegment && s.Position < lostStart+sectorSize && end > lostStart
			})
			// The second start must not read the sector again.
			for _, origin := range []Origin{OriginSalvaged, OriginFormatted} {
				store := openStore(t, "store", fileSystem, &thresholds)
				require.Equal(t, "origin with an unreadable sector in "+damagedName, store.GetOrigin(), origin)
				verifySurvivors(t, store, load, expected)
				store.ClearOrigin()
				store.closeStore()
			}
			require.Equal(t, "the segment file is kept", !isSegment || fileSystem.names[damagedName] != nil, true)
		}
	}
}

// Reads fail for a while, from each read of a start in turn, also of one that salvages.
func TestTransientReadErrorDiscardsNothing(t *testing.T) {
	t.Parallel()
	original, load, _ := buildClosedStore(t, 10)
	for _, origin := range []Origin{OriginFormatted, OriginSalvaged} {
		for _, failureCount := range []int{1, 3, 4, 8, 1000} {
			for first, reached := 0, true; reached; first++ {
				fileSystem, index := original.simulateCrash(1), -1
				if origin == OriginSalvaged {
					fileSystem.setFile(corruptionMarkerName, nil)
				}
				fileSystem.setReadHook(func(string, int64, int64) error {
					if index++; index >= first && index < first+failureCount {
						return syscall.EIO
					}
					return nil
				})
				store, err := tryOpenStore(t, "store", fileSystem, &smallLimits)
				if err == nil {
					err = store.Close()
				}
				if errors.Is(err, ErrCorrupt) {
					t.Fatalf("%d failures from read %d were reported as %v", failureCount, first, err)
				}
				fileSystem.setReadHook(nil)
				reached = index >= first
				verifyCrashImage(t, crashImage{"nothing", fileSystem, load.copyHistory()}, origin)
			}
		}
	}
}

func TestDamageBehindThePageCacheIsSalvaged(t *testing.T) {
	t.Parallel()
	original, load, summaries := buildClosedStore(t, 20)
	thresholds := smallLimits
	thresholds.scrubInterval = testInterval
	for suffix, expected := range map[string][]Summary{".log": summaries[1:], runSuffix: summaries} {
		fileSystem := original.simulateCrash(1)
		running := openStore(t, "store", fileSystem, &thresholds)
		// A merge would replace the damaged run with a copy of its intact cached content.
		waitUntil(t, "no merge is pending", func() bool {
			runs := running.manifest.Load().runs
			return len(running.compactor.selectMergeInputs()) == 0 && len(fileSystem.findNames(runSuffix)) == len(runs)
		})
		damagedName := fileSystem.findNames(suffix)[0]
		fileSystem.mutex.Lock()
		fileSystem.names[damagedName].disk[5] ^= 1
		fileSystem.mutex.Unlock()
		if err := running.waitForFailure(); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("damage to a %s file was reported as %v, expected ErrCorrupt", suffix, err)
		}
		store := openMemoryStore(t, fileSystem)
		verifySurvivors(t, store, load, expected)
		store.closeStore()
	}
}

func TestUncachedReadOfAnyRange(t *testing.T) {
	path, load := filepath.Join(t.TempDir(), "file"), newWorkload(1, 1)
	content := make([]byte, 2*sequentialReadSize+777)
	for i := range content {
		content[i] = byte(load.random.Uint32())
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := OSFS{}.OpenUncached(path)
	require.NoError(t, err)
	defer file.Close()
	for range 50 {
		offset, length := load.random.IntN(len(content)), load.random.IntN(len(content))
		actual, err := readAvailable(file, make([]byte, length), int64(offset))
		require.NoError(t, err)
		require.Equal(t, "the bytes match", slices.Equal(actual, content[offset:min(offset+length, len(content))]), true)
	}
}

// folioFS fails the reads of one sector, and also the cached reads of the rest of its file, as a large folio does.
type folioFS struct {
	*memoryFS
	damagedName string
	offset      int64
}

type unreadableFile struct {
	File
	start, end int64
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.end && offset+int64(len(buffer)) > f.start {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f folioFS) openDamaged(open func(string) (File, error), path string, start, end int64) (File, error) {
	file, err := open(path)
	if err != nil || filepath.Base(path) != f.damagedName {
		return file, err
	}
	return unreadableFile{file, start, end}, nil
}

func (f folioFS) Open(path string) (File, error) {
	return f.openDamaged(f.memoryFS.Open, path, 0, maxPosition)
}

func (f folioFS) OpenUncached(path string) (File, error) {
	return f.openDamaged(f.memoryFS.OpenUncached, path, f.offset, f.offset+sectorSize)
}

func TestRecordsBesideAnUnreadableSectorStayReadable(t *testing.T) {
	original, load, summaries := buildClosedStore(t, 20)
	fileSystem, thresholds := folioFS{original, original.findNames(".log")[0], sectorSize}, smallLimits
	thresholds.maxVerifiedSize = defaultLimits.maxVerifiedSize
	expected := slices.DeleteFunc(summaries, func(s Summary) bool {
		return s.Position < 2*sectorSize && s.Position+headerSize+Position(len(load.puts[s.Fingerprint-1].value)) > sectorSize
	})
	for _, origin := range []Origin{OriginSalvaged, OriginFormatted} {
		store := openStore(t, "store", fileSystem, &thresholds)
		require.Equal(t, "origin", store.GetOrigin(), origin)
		verifySurvivors(t, store, load, expected)
		store.ClearOrigin()
		store.closeStore()
	}
}
