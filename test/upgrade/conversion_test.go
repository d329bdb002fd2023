package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// listRuns returns the paths of the nodes' index files.
func (f *fixture) listRuns(ids ...topology.NodeID) (paths []string) {
	f.t.Helper()
	for _, id := range ids {
		found, err := filepath.Glob(filepath.Join(config.GetDataDirectory(f.Directory, id), "*.run"))
		if len(found) == 0 {
			f.t.Fatalf("%s has no run: error %v", id, err)
		}
		paths = append(paths, found...)
	}
	return paths
}

// waitForRemoval waits for the last step of a conversion, which deletes the release's runs.
func waitForRemoval(t *testing.T, paths []string) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		for _, path := range paths {
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s is not converted", path)
			}
		}
		return nil
	})
}

// readAllRecords returns the value of each key of the log that the index has, and their range fingerprint.
func readAllRecords(t *testing.T, store *storage.Store) (values map[storage.Key]string, sum uint64) {
	values = map[storage.Key]string{}
	for position, end := storage.Position(0), waitForDurableEnd(t, store); position < end; {
		page, err := store.Scan(nil, locator.SelectAllKeys(), position, end, 4096)
		meshtest.RequireNoError(t, err)
		position, end = page.Next, max(end, page.MinEnd)
		for _, summary := range page.Summaries {
			value, valueErr := store.Get(summary.Key)
			fingerprint, found, err := store.GetFingerprint(summary.Key)
			meshtest.RequireNoError(t, errors.Join(valueErr, err))
			if _, isCounted := values[summary.Key]; found && !isCounted {
				values[summary.Key] = string(value)
				sum += locator.HashRecord(summary.Key, fingerprint)
			}
		}
	}
	return values, sum
}

// verifyConversion compares the store in directory with what the release's own index says.
func verifyConversion(t *testing.T, directory string) {
	useStore := func(fileSystem storage.FS, use func(*storage.Store)) {
		store, err := storage.Open(directory, storage.Options{FS: fileSystem, GetTimes: host.GetRecordTimes})
		meshtest.RequireNoError(t, err)
		defer func() { meshtest.RequireNoError(t, store.Close()) }()
		meshtest.RequireEqual(t, "origin", store.GetOrigin(), storage.OriginFormatted)
		use(store)
	}
	var expected map[storage.Key]string
	var expectedSum uint64
	allKeys := locator.SelectAllKeys()
	useStore(fullFS{}, func(store *storage.Store) {
		_, err := store.SummarizeSpans(0, allKeys)
		meshtest.RequireEqual(t, "the error is ErrConverting", errors.Is(err, storage.ErrConverting), true)
		expected, expectedSum = readAllRecords(t, store)
	})
	meshtest.RequireEqual(t, "the store has records", len(expected) > 0, true)
	useStore(storage.OSFS{}, func(store *storage.Store) {
		meshtest.WaitUntil(t, func() error {
			_, err := store.SummarizeSpans(0, allKeys)
			return err
		})
	})
	useStore(fullFS{}, func(store *storage.Store) {
		actual, _ := readAllRecords(t, store)
		meshtest.RequireEqual(t, "records", actual, expected)
		summaries, err := store.SummarizeSpans(waitForDurableEnd(t, store), allKeys)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "range fingerprint", summaries[0].Fingerprint, expectedSum)
	})
}

// waitForDurableEnd returns the end of the log, which a resumed prune may have raised since Open.
func waitForDurableEnd(t *testing.T, store *storage.Store) storage.Position {
	end := store.GetEnd()
	meshtest.WaitUntil(t, func() error {
		_, err := store.Scan(nil, nil, end, end, 1)
		return err
	})
	return end
}

func TestConversionOfReleasedStoresKeepsEveryRecord(t *testing.T) {
	archiveNames := []string{"mesh", "clean-stop", "interrupted-prune", "pruned-epoch", "large-store"}
	runOnFixtures(t, archiveNames, func(t *testing.T, mesh *fixture) {
		verifyConversion(t, config.GetDataDirectory(mesh.Directory, 0))
	})
}
