package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// fullFS reports no free space, which postpones a conversion.
type fullFS struct{ storage.OSFS }

func (fullFS) GetFreeBytes(string) (uint64, error) { return 0, nil }

// readAllRecords returns the value that the index gives each key of the log, and the times of all versions by space.
func readAllRecords(t *testing.T, store *storage.Store) (values map[storage.Key]string, times map[uint32]storage.Times) {
	values, times = map[storage.Key]string{}, map[uint32]storage.Times{}
	for position, end := storage.Position(0), store.GetEnd(); position < end; {
		summaries, next, err := store.ScanSummaries(nil, position, end, 4096)
		meshtest.RequireNoError(t, err)
		for _, summary := range summaries {
			value, err := store.Get(summary.Key)
			values[summary.Key] = string(value)
			meshtest.RequireNoError(t, errors.Join(err, store.ReadRecords([]storage.Position{summary.Position}, func(key storage.Key, value []byte) {
				times[key.Space] = times[key.Space].Join(host.GetRecordTimes(key, value))
			})))
		}
		position = next
	}
	return values, times
}

func TestConversionOfReleasedStoresKeepsEveryRecord(t *testing.T) {
	runOnFixtures(t, []string{"mesh", "clean-stop", "interrupted-prune", "pruned-epoch", "large-store"}, func(t *testing.T, mesh *fixture) {
		directory, journalDirectory := config.GetDataDirectory(mesh.Directory, 0), t.TempDir()
		useStore := func(fileSystem storage.FS, use func(*storage.Store)) {
			store, err := storage.Open(directory, storage.Options{JournalDirectory: journalDirectory, FS: fileSystem, GetTimes: host.GetRecordTimes})
			meshtest.RequireNoError(t, err)
			defer func() { meshtest.RequireNoError(t, store.Close()) }()
			meshtest.RequireEqual(t, "origin", store.GetOrigin(), storage.OriginFormatted)
			use(store)
		}
		runs, err := filepath.Glob(filepath.Join(directory, "*.run"))
		meshtest.RequireNoError(t, err)
		var expected map[storage.Key]string
		var expectedTimes map[uint32]storage.Times
		useStore(fullFS{}, func(store *storage.Store) {
			expected, expectedTimes = readAllRecords(t, store)
			meshtest.RequireEqual(t, "the store is converting on a full disk", store.IsConverting(), len(runs) > 0)
		})
		meshtest.RequireEqual(t, "the store has records", len(expected) > 0, true)
		useStore(storage.OSFS{}, func(store *storage.Store) {
			meshtest.WaitUntil(t, func() error {
				if store.IsConverting() {
					return errors.New("the store is converting")
				}
				return nil
			})
		})
		useStore(fullFS{}, func(store *storage.Store) {
			actual, _ := readAllRecords(t, store)
			meshtest.RequireEqual(t, "records", actual, expected)
			spaces, err := store.ListSpaces(0, math.MaxUint32)
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "the store has spaces", len(spaces) > 0, true)
			for _, space := range spaces {
				meshtest.RequireEqual(t, fmt.Sprint("times of space ", space.Space), space.Times, expectedTimes[space.Space])
			}
		})
	})
}

// Each process is killed as soon as it has created an index file, until the release's are gone or ten have been killed.
func TestNodeThatIsKilledDuringItsConversionHasEveryRecord(t *testing.T) {
	runOnFixtures(t, []string{"large-store"}, func(t *testing.T, mesh *fixture) {
		listRuns := func() []string {
			paths, err := filepath.Glob(filepath.Join(config.GetDataDirectory(mesh.Directory, 0), "*.run"))
			meshtest.RequireNoError(t, err)
			return paths
		}
		released := listRuns()
		checkConverted := func() error {
			if _, err := os.Stat(released[0]); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s remains", released[0])
			}
			return nil
		}
		mesh.SetAnchorDirectory(mesh.getPath("anchors"), 0)
		for killCount := 0; killCount < 10 && checkConverted() != nil; killCount++ {
			before, deadline := strings.Join(listRuns(), " "), time.Now().Add(time.Minute)
			meshtest.RequireNoError(t, mesh.Start(0))
			for hasNewRun := false; !hasNewRun && checkConverted() != nil; time.Sleep(200 * time.Microsecond) {
				meshtest.RequireEqual(t, "the timeout has passed", time.Now().After(deadline), false)
				for _, path := range listRuns() {
					hasNewRun = hasNewRun || !strings.Contains(before, path)
				}
			}
			mesh.KillNodes(0)
		}
		mesh.upgradeNodes(0)
		meshtest.WaitUntil(t, checkConverted)
		mesh.requireNoSalvage()
		mesh.requireRecords("jpy", 10, 16699, 1)
		mesh.requireRecords("nok", 4, 5, 6)
		lines := mesh.RunCommand(exitHold, "acceptances", "--committee", "jpy", "--since", "1970-01-01T00:00:00Z").Stdout
		meshtest.RequireEqual(t, "acceptance count", strings.Count(lines, "\n") >= 16690, true)
	})
}
